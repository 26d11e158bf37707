# Rows 651 and 652: needless approvals after a forced rebuild

Both are open, and lose no data.

**652.** A proof hears a disk only if it lists the run that the proven log has registered. An identity lists 16 earlier runs. Without a service the list does
not grow, but the rebuilt service registers each restart, so after 20 the run is gone. A larger bound only moves the limit. The fix is to keep the last runs
from before a forced rebuild, in the identity or in `PriorEvidence`, while any record is suspended. That changes a stored format and a rule of the proof, and was not tried.

**651.** `restore` needs a witness that each partition is empty, and a suspended record has none. The first guess was that the cluster can never be restored,
as the error said. It can, after the approvals, and the error now says so. Accepting every suspended record was rejected: an unheard node may hold writes,
which the restore would discard without a report. A fix must accept only a rebuild that has heard every disk.
