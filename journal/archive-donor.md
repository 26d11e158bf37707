# The archive as a donor

**Problem.** With every copy gone, a partition could only restart empty. The archive has its history up to the last second, but no process
speaks for it, and it answers hundreds of times later than a node.

| Question | Options | Verdict |
| --- | --- | --- |
| Who reads its evidence | The metadata leader | Members would need credentials, and one machine would read thousands of indexes |
| | **Any live node, on the leader's request** | Chosen. It is asked only when the nodes' evidence has a problem. Three nodes must fail before a report goes without it |
| How much a report verifies | Every entry | The log can be a third of a partition, and a power event diagnoses 6,000 |
| | **16,384 entries, or else the last one** | Chosen. An assembler that meets damage verifies all, and the partition gets a second report |
| How many copies read the store | Two or three | Writable sooner if the links are the limit, but readable two or three times later if the store is. Not built |
| | **One, admitted by the rebuild** | Chosen. It then supplies the others like any lone reader |
| When an assembler asks | As the last of its donors | A hung store would block a copy that is merely slow |
| | **Beside them, after 1 s without progress** | Chosen |

In `Decide` the archive is a survivor outside the write set. Only the rule for a rebuilt record had to exclude it, because that counts survivors.
Its proof is repeated with each new answer, since objects can vanish. A block repair asks it once every node has answered or timed out.

## Speed

`bench/restore-partition.sh` restores from MinIO, through a proxy that models the link. These single runs of about 1 GB on a busy machine guided the work.
Each includes the node's start and about 1 s in which the budget rises.

| Change | Before | After |
| --- | --- | --- |
| A window of its own, and requests that are charged when sent; 300 MB/s, 60 ms | 40 MB/s | 172 MB/s |
| Entries go to tables without the node's log; 800 MB of entries | 2,175 MB of memory, 75 MB/s | 367 MB, 90 MB/s |

- A node's window holds 50 ms of the rate. At 60 ms the restore never used its budget, so the budget never rose.
- **Wrong guess:** a flush after each 32 MB was to bound the memory. The node's log was slower than the flushes, and its queue held everything. A staging
  replica whose records go nowhere now takes the entries, with the code and checks of any other.
- The archive has few of the tables that its log installs. Without a last flush, a restored copy asked for them forever.
- The store's latency up to 1.5 times its lowest does not count as a queue. Its gain was within the noise of that machine.

A fixed budget of 100 MB/s gave 100 MB/s.

On an idle 32-core machine, 324f89e restored 10,351 MB five times ([method and rates](earlier-figures.md#archive)). 877d2b1 has no archive to compare with.

| Link | Time, s | Node CPU time, s | Target of 70% of the path |
| --- | --- | --- | --- |
| 400 MB/s, 60 ms | 28.33 | 26.1 | Met: 95% |
| 1,250 MB/s, 20 ms | 10.13, 10.28, 10.53 | 25.4, 25.1, 25.9 | Met: 83%, 82%, 80% |
| Loopback | 10.26 | 24.3 | Missed: 10% |

On loopback the store supplies four times the disk's write rate, so no restore could meet the target there. But 1 GB/s is only 40% of that
write rate, and its bottleneck was not traced. A scrub after the last restore found all 2,513,838 blocks intact.

## What the simulation found

`TestDonorSchedules` destroys every copy of a partition, loses blocks and damages objects. It approves no loss that starts within the archive. 6,000 schedules
with 7,933 such approvals passed.

| Fault | Fix |
| --- | --- |
| With a dead lone reader in the record, a restore counted as blocked. A node that had lost the store was never replaced (scripted) | A restore is an advancing phase |
| Reading around a corrupt segment led one entry further than the listing. The evidence had taken that way and the donor had not, so the assembly never ended (seed 852) | A donor that finds nothing checks the head as the evidence does |
| A corrupt archived table gave a lost block that the schedule's oracle could not explain (seeds 288, 848) | The oracle counts it |
