# Two histories in one recovery

**Problem.** The archive is clipped by one record. A review scripted the cases in which that record is not the only one: a restored cluster
has its source's too, and a rebuilt record may be older than the archived one. Each script failed before its fix.

| Case | Failure | Fix |
| --- | --- | --- |
| The source still runs, and its ballots pass the restore's fence | The restore never ended. A salvage served the source's later value of a key | The source is read with a fence above every ballot |
| A restored partition loses its copies before its first write | The report read only the cluster's own archive, and the assembly only the source | Either supplies a restored position |
| The loss of one entry was approved while the store was down | `restore` brought the entry back | The restored record keeps `LostThrough` for its lost entries |
| `meta rebuild` without the last write set | Stale copies kept entries that an unknown seal had voided, and never assembled | The approval adopts the archived seals |
| The last segment is corrupt | `restore` chose an earlier point, and reported no gap | The end counts before damage is found |
| One primary's wall clock is wrong for one write | `--time` omitted all later writes, or included the whole next checkpoint | Entries take the median clock if their own differs by over 3 s |

| Rejected, not built | Reason |
| --- | --- |
| Entries carry the cluster time | It stays ahead for good after most clocks have jumped, and no checkpoint would expire |
| `restore` detects times that decrease | It would read the whole log, and could only refuse |
| A fence far above the source's terms | A `meta rebuild` of the source adds 100,000 terms |
