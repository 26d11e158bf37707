# Retention deletes the point of a running restore (row 614)

**Symptom.** The source expired the point during a restore. Its partitions stayed dead, and the new cluster refused every other point.

**Fix.** An unfinished restore can move to a later point of the same archive. The leader fences every copy, as for a first restore, and requires that none has an entry
beyond its restored position. Partitions that have already opened hold a prefix of the new point, so they move too.

**Rejected.** A pin in the source's store: a restore needs only read access, and an abandoned pin would stop every deletion. Moving to an earlier point or another
cluster's archive: copies would have to discard committed entries.
