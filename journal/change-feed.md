# The change feed

**Problem.** Nothing could follow the committed changes. The feed must survive failovers and mass recoveries, report approved losses, begin where an export ends, delay no write, and cost nothing without a consumer.
The alternatives below are argued, not built.

## Roofline

A node commits 2,250 writes/s, about 1 MB/s of changes. The least lag is the commit, one round trip and the polling period. The cluster of 400 nodes commits 900,000 writes/s, and one `salvor feed` took 14 to 19 µs of CPU time
for each event in the runs below, polls included. By extrapolation that cluster needs 13 to 17 cores, and several processes, since one goroutine prints. So `--partitions` exists.

## Delivery

| Option | Outcome |
| --- | --- |
| A request for each partition through the router | 48,000 pending calls with timers |
| A push from the commit path | A hook in each commit, and a queue for each consumer |
| A stateless poll with all of a node's positions | 5 KB a poll, or 200 MB/s at 400 nodes and 100 polls/s |
| **One poll for each node, whose connection keeps the positions** | Chosen. The node reads its replicas every 10 ms while a poll is pending |

Each result names the position that it continues, and the consumer drops any other. So the connection's state, routes and deposed primaries affect only progress. A position has a digest, which exposes reused decrees.
Committed entries need no lease; a verdict that a position is foreign does.

Events have results, not commands, because a repeated suffix must be harmless. A list needs absolute positions for that: an entry has the new head but not the old one, so `LPUSH` with `RPOP` looks like `LSET 0`.

## Retention

| Option | Outcome |
| --- | --- |
| Only the entries after the checkpoint | Each checkpoint can cause a gap |
| Hold checkpoints back for the slowest consumer | A consumer then delays writes |
| Always retain | 192 MiB on each node of a cluster that has no consumer |
| Files of their own, or the archive | Hours or days, but another store to account and scrub, or a dependency on an archive. The next step if 70 s at the peak is too short |
| **Flushed entries in memory, from the first poll or export on** | Chosen. Every copy retains them. The log carries them across restarts with the records of the archive's backlog |

Each reclamation rewrites the retained entries, so it takes at most a quarter of `log_size`. A primary that caught up by a checkpoint has a hole, so the consumer asks the other copies before it accepts a gap.

## Losses

A position carries `model.LossState`, and an export stores it too. Without that, a feed from an export would repeat the loss that the export was taken to repair.
A lost block is reported only after the writes that it deletes, which would otherwise undo the repair.

## Lag

[The figures](../docs/performance.md#change-feed) are single runs on a machine with a load average of 85 to 320. The p99 of the lag was 5 to 7 ms above that of the writes. On the shared disk that missed the goal of 100 ms,
as the writes did even without a consumer; an earlier run of six nodes there had 186 ms. The disk's noise hides any effect of the retention on write latency.
A node with a consumer took 30% more CPU time and 540 MB more memory. Neither is profiled; the garbage collector's headroom over 192 MiB of entries is the likely cause of the latter.

## Wrong guesses

- A saved position "now" silently skipped the writes between a crash and the restart. It is saved as the oldest position.
- A restart appended its first line to a partial one, which lost that change.
- `delivered_through` was to tell whether a copy needs a repair. It knows only the saved cursor, and the output can be ahead of that.
- A key's last decree cannot select the keys to repair, since a repeated update lowers it; the highest can. No decree can after a lost entry that later ones build on, so that has its own cause.
- Nor can the highest decree, if the copy was loaded from an export that had the lost writes: its keys have no decree, and a lost delete leaves none. That was the third hole in a repair by keys, so the manual
  now has one rule, to load the partition again. It costs an export for each incident.
- The first check of the random schedules compared the copy with the store while writes were pending (seed 856).
