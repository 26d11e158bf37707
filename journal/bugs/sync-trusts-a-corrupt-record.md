# archive sync trusted the name of a corrupt record

**Problem.** In the simulation, with both copies of a partition's newest archived record corrupt, `archive sync` returned success, and nothing of the
partition could be restored. If a backup still had a backlog, the sync never finished instead: the backup needs that record to clip its entries.

**Cause.** A server reads the index with its own record, so it never opens the stored one, and its audit checked only that both names were listed.

**Fix.** The audit reads both copies, and the server uploads them again after any damage. That adds two small reads to each audit, so the routine audit
also repairs one bad copy before the other fails.

**Not chosen.** Reading every segment and table in a sync would cost as much as `archive verify`, which exists for that. A record is different: it is small,
and every other object of the partition is unusable without it.
