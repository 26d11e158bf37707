# A loss report waits for no table, and vouches for none that is unread

**Problem.** A lone survivor had five bad table sectors. Its report said "likely loses nothing", `scrub` found nothing, and `diagnose --keys` called all
2,000 keys safe. After the approval 120 were unreadable. Nothing read the tables of a copy without a role.

**Invariant.** A report calls a key safe only if every table that the approval keeps has been read from its device since the partition got that report.

| Option | Result |
| --- | --- |
| Read every table at each start | 3.6 TB a node, or 20 minutes at 3 GB/s, also after the restarts that need no report |
| Read during the diagnosis, or before the approval | An approval would wait for up to those 20 minutes |
| A node reads each copy that has no role | It cannot tell a dead partition from one that serves without it |
| The leader names the partitions twice a second, and evidence carries the progress | Chosen. It is stateless, so an election loses nothing |

- The token does not cover the progress. Otherwise it would change while an operator reads the report. A new lost block does change it.
- A stale copy's bad block may be in a table that the assembly replaces. `listTableSources` leaves such a copy out, or the report would
  name keys that are intact.
- Finding a block early had a side effect: once a second copy returned, reads answered `DAMAGED` until the next retry, up to 2 s later.
  A new server now retries at once, and its reads await the result.
- A repair waits 1 s for holders that are down. 16 tables are therefore in progress for 4 workers.
- No node reads the archive's tables for a report, so a report that uses the archive stays `unverified`. That first failed for an archive that reaches
  back to decree 0: its evidence names its oldest position as the checkpoint, which read as "no tables". A stale copy's report said `verified`, and
  756 of 5,000 keys that were called safe answered `DAMAGED`. The archive now also counts if it extends the nodes' history. To count it always would
  leave every report of an archived cluster unverified. The same holds between the approval and the end of the restore, where 2,916 such keys were called safe.

**Speed.** One node with 1.13 GB of tables, on a loaded machine, from the first diagnosis that it answered to `verified`: 0.81, 0.83 and 0.79 s. Four parallel
direct reads of the same files with `dd`, alternately: 0.78, 0.60 and 0.74 s. At that rate, 360 copies of 10 GB take 43 minutes (extrapolated), and the one that an operator asks about 7 s.
