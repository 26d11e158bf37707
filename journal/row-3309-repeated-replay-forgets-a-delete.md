# Row 3309: a further write of a collection settles its lost `DEL` (open)

Found by an independent test of the replay, on real processes.

**Symptom.** A stale disk's replay had added a field to a hash that a later lost `DEL` had removed. The replay from the current disks was `undecidable`. After any further write of the hash,
also by that replay itself, it was `applied`. The field stayed, and a purge succeeded.

**Cause**, by reading. `checkGuards` looks for replayed content only at the collection's incarnation and at its newest decree, and not in the record of merges. No fix was tried, and no test shows it.
