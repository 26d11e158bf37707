# The decree limit follows use

With three racks destroyed, 667 reports put 683,008 decrees at risk where 3,432 were lost. The limit led by at least 1,024, and it
never fell, so one burst padded a partition's reports until the partition had used those decrees. The aim: a lead of at most
the writes of two isolation timeouts, or 64, at no cost to the recovery of 48,000 partitions by one leader.

## Four changes (a5254f3)

- **A least lead of 64.** Alone, it does not help a partition that has gone quiet.
- **Lowering.** The primary first binds itself to the lower limit, and then asks for it, naming its record's revision. The service applies
  that only to this revision, and any other revision releases the primary. Without the revision, a delayed request can lower the limit below
  decrees that are in use (a mutant shows it). The Spin model does not cover lowering.
- **Inheritance after a power event.** Only a failover inherited the limit. Starting from 64, a partition at the users' mean rate needs 11
  changes in its first minute, and 42,000 partitions would start them together, during the recovery. Now every proven recovery inherits,
  and a new primary lowers nothing for one window. A leader change between the seal and the opening still forgets the limit.
- **Pipelined requests.** A primary asked once for each stored limit, so the later writes of a burst waited for two commits. It now asks
  again whenever demand uses half of the requested lead, and the leader proposes that while the earlier limit is in flight.

Stored changes of one partition's limit, simulated with Poisson writes and the default timeouts, mean of three seeds, before / after:

| Writes/s | First minute | Each later minute | 5 s after a power event | Rest of that minute | After traffic stops | Lead when idle |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 0 / 0 | 0 / 0.4 | 0 / 0 | 0 / 0 | 0 / 0 | 1,001 / 41 |
| 1 | 0 / 1.7 | 0 / 1.7 | 0 / 0 | 0 / 1.3 | 0 / 0 | 898 / 37 |
| 4 | 0 / 6 | 0.4 / 2.1 | 0 / 0 | 0 / 3.3 | 0 / 1.3 | 541 / 64 |
| 18.75 | 2 / 11 | 2.0 / 2.2 | 0 / 0 | 2 / 3 | 0 / 2 | 925 / 64 |
| 187.5 | 10.7 / 19.3 | 2.0 / 2.3 | 1 / 0 | 9 / 3.3 | 0 / 1.3 | 8,895 / 64 |

At the users' rate that is 1,760 changes a second instead of 1,600 (modelled). Quiet partitions now cost nearly as much as busy ones.

`bench/outage.yaml`, three alternating runs on an idle 32-core machine: writable after 2.43 s (1.99-2.74) before, and 2.06 s (2.05-2.20)
after. That is no measurable difference. This drill has 10,000 operations a second, so few of its partitions reach their limit.

## Considered, and not built

- Extrapolating a young primary's rate to the whole window would save most changes of the first minute. But 100 writes in 50 ms would then
  get a lead of 120,000.
- Seeding a new primary's samples as if the inherited lead had been used evenly: where clients back off after an outage, all recovered
  partitions would lower their limits 4 s after opening.

## The cost

Without a metadata quorum, a quiet partition accepts 32 to 64 further writes, where it accepted 512 to 1,024.
