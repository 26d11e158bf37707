# The simulation

**Problem.** The interleavings that matter (a power cut between two syncs of one recovery, a deposed leader with a
proposal in flight) are too rare on real processes, which run about four chaos drills a minute each.

**Choice.** `hashicorp/raft` has its own goroutines and timers, so a seed cannot replay it. The simulation models
consensus as one log that only the newest leader extends, and runs everything else as shipped. The Raft wiring is tested
on real sockets, and in the chaos drills. Each schedule draws a random subset of the fault kinds, so that some schedules
are dense in one fault. A schedule costs about 25 ms of CPU.

The liveness check does not call the decision under test. It excuses a dead partition only from what really happened to
the machines, approves that loss, and then requires health, a write and a linearizable history.

**What it found.**

| Schedules | Fault |
| --- | --- |
| In the first 4,000 | An approval compared its token with evidence from before an assembler had advanced, and was refused for ever |
| In the first 4,000 | A backup whose table writes failed never fetched a checkpoint. The primary then refused writes for lack of memory, so no log write ever exposed the failed disk. A wrong edit to the harness exposed this |
| 2 in 480,000 | A crash between the identity write and the shared-memory mark left an intact tail unverified |
| 1 in 480,000 | After the loss of both copies of a truncation, a damaged entry, whose digest cannot be checked, followed a void one |

**What it missed.** The Spin model, the scripted incidents, the damage sweeps and the outside promise check each found
faults that 500,000 schedules had not: a decommissioned primary that regained a lease, a primary that could not hear
the leader, a rollback that a restarted node forgot, and full disks that stopped reads. The schedules had no
decommission, no stalled disk, no lasting cut and no value larger than the log's reserve. The first two were added, with
single lost messages and power cuts at the moment of an acknowledgement. `simulation-bias.md` lists the guards whose removal
random schedules still do not notice.

**The first million.** Three of 1,000,000 schedules, on the otherwise finished code, ended with a `DAMAGED` read that no
diagnosis had announced. A table had the same bad block on both members of the write set. The third replica returned
with those writes intact in its log, fetched the table without the block, switched to it, and dropped the only whole
copy. A replica now keeps its own checkpoint in that case, asks for the primary role, and builds the next one. The
first fix failed 6 of the same million: a primary that then found a lost block of its own gave way to the damaged table.

**Seed 654298.** 6592d77 passed 1,000,000 schedules. On e420841, whose timing differs, this seed failed. A flush was
offered but not installed, because one backup's disk stalled. Its table went bad on the other two, a scrub passed because
it did not read offered tables, and the table was installed once the backup was dropped. The backup then overwrote the only
intact copy of those writes when it rejoined. The scrub now reads offered tables, and `salvage.md` covers the second fault.

Afterwards, seeds 0 to 999,999 passed on 2a85f64 and on 62642ff, and seeds 1,000,000 to 1,299,999 on aa51f0a, which changes
one timeout. The first of those runs passed although reviews then found faults in its salvage: random schedules almost
never lose one block on every member while a former copy has its keys. `TestRandomSalvages` does so on purpose, and passed
20,000 seeds on 0ddda6e.

**With the page cache and operators' mistakes.** Each pass is seeds 0 to 999,999, about 2.5 minutes on 320 cores.

| Commit | Failures | Cause |
| --- | --- | --- |
| 48205f5 | 9 | A short log was marked unbounded on top of its new generation, so an honest witness was lost |
| | 1 | A deleted block kept a replica from holding back |
| | 1 | An image of a running node lacked the copy of its last frame, which then counted as damage |
| 73c3175 | 1 (630608) | Queued heartbeats of a dead run refused its successor as a copy (`cluster-definition.md`) |
| | 1 (104963) | A backup rejected every flush for a lost block in a table that the flush had only inherited |
| 3748635, 744f862 | 0 | |

Two faults of the released code came from elsewhere, while a million schedules passed. Seed 13 of a scripted incident gave
a lease, without the new record, to a decommissioned primary whose removal was in flight. And a table counted as fetched
before its lost blocks were recorded, so a replica whose role changed in between discarded the only copy of those keys.
The second was found by reading, after one upgrade test on two cores left a key `DAMAGED`. A unit test reproduces the race;
160 repetitions of that upgrade test did not, so it is likely and not proven that this was the same fault. The schedules
accept any reported block loss on damaged disks, so they cannot see an avoidable one.

## Biased schedules

On ac0a336, 12 of 225,000 failed. Eleven were a wrong check of the monitor (ed69d9c). Seed 3002212 was a stale read: a primary's read
check number could decrease, so a deposed primary took an old confirmation for a new one (7fcbc28). A review, the Spin models and the
promise check had all missed it.

On 7fcbc28, 7 of over 950,000 failed, none with a lost write or a wrong answer:

| Seed | Failure | Cause |
| --- | --- | --- |
| 214900, 613768, 970037 | The alarm of a missed remote mark, for an honest disk | The product. A run's first mark covered the padding that an unregistered run had left, and the next start did not count that padding |
| 450499 | A key stays `DAMAGED` after an approval | The product: see `salvage.md` |
| 258952 | A partition waits for an approval | The simulated operator. A bad sector in a frame that has a remote mark and no identifiers looks like a lie, so the tail is unverified |
| 417990 | The same | The simulated operator. A new member of an empty partition crashed before it had stored the replica, and the other was wiped. To count an absent replica as a verified witness would make missing evidence good evidence |
| 887794 | A server before an unfenced primary's isolation timeout | The monitor. The node had restarted on its disk, which ends the run; a wipe and a third start, between the proposal and its commit, hid that |

## With the archive, conditions and expiry

A random schedule now costs about 80 ms of one core, an archive or donor schedule 200 to 240 ms, and a mass recovery 80 ms.

On 648073a, 23 of 435,000 failed (300,000 random, 85,000 archive, 25,000 donor and 25,000 mass recovery, each from seed 0):

| Seeds | Failure | Cause |
| --- | --- | --- |
| Donor 8805 and 6 others | Garbage collection removed the archive's newest position | The product. The store had confirmed and dropped a new record. The collection used its seals, which a restore could not see (8569c1d) |
| Archive 53467, donor 15089 | It removed a retained position | The product. An old checkpoint counted as expired although its lost table had only just been uploaded again (8569c1d) |
| Archive 39630, 74977 | `archive verify` reported missing tables | The product. A void checkpoint stayed until its own age, and its older tables did not (8569c1d) |
| Random 74670 and 9 others | A conditional key was not linearizable | The checker. Its search took a prefix with more unused `UNKNOWN` writes as more general, but an unused write with a receipt blocks the next one (6a93fff) |
| Random 205262 | A refused write was applied | The simulation. The client had `UNKNOWN`; the write counted as refused because no message had carried its entry, which a lone reader then committed (acbc87f) |
| Archive 76151 | An approved block was not deleted in time | The simulation. Slow reads of the store lasted over 9 s beyond the end of the faults, and the salvage waited for them |

On 8569c1d, 1 of 350,000 failed (200,000, 80,000, 50,000 and 20,000, each from seed 1,000,000). It is open. In random seed 1050940, a
new primary with every entry in its log switches to an installed table with a lost block. The final read gets `DAMAGED`. With further reads,
the key answers correctly 0.14 s after the switch, without an approval. That interval is [a cost of the salvage](one-salvage.md).

On 84f3d59, 1 of 1,000,000 failed (800,000 random, 100,000 archive, 40,000 donor and 60,000 mass recovery, each from seed 5,000,000).
In mass recovery seed 5012031, a key with an expiry of 1.7 s was absent after 30 ms, although every wall clock was correct by then. A cut
between all nodes and the metadata leader healed after the nodes had lost power, and delivered heartbeats that were 2.85 s old. The
leader took them for slow wall clocks, and stepped its time back. A restarted primary counted the expiry from that time, and the next
readings stepped it forward again. A step back of over 25 ms now needs the leader's own wall clock too. With that, the seed passes, and so do
80,000 random and 40,000 mass recovery schedules from seed 7,000,000. A new leader's first agreement has no such check, so delayed readings
might set it too low; no schedule has shown that.

## Schedules for the faults behind the known bugs

The random schedules had none of these in a useful form: a disk was restored once per image, tables had at most 32 keys, a stop met a registration only by chance,
and the metadata was rolled back once, at the end of one test. Four families now have them. They are separate, so the seeds of the others did not move.

| Family | Faults | Guard removed | Schedules that fail |
| --- | --- | --- | --- |
| Compaction | Blocks lost on every copy, then merges and approvals. Only keys that the damage made unreadable may be lost | `gap_keeps_proven_records` | 18 of 40 |
| | | `compaction_makes_no_gap` | 1 of 40 |
| Restore | Repeated restores of a disk, its log or its identity | `known_end_is_never_lowered` | 1 of 300 |
| | | `former_disk_must_reach_its_end` | 1 of 300 |
| | Stops before the registration | `unregistered_run_appends_nothing` | 13 of 300 |
| Duplicate | A copy starts beside its original, which its peers and clients still reach | `lease_of_copied_primary` | 19 of 300 |
| Rollback | The loss of the last few entries that a node has seen | `history_leadership_ends_with_its_last_command` | 8 of 300 |
| | Up to four rebuilds amid faults, with gone nodes that return | `rebuild_skips_unheard_terms` | 14 of 300 |

The rollback schedules found [a stale read](bugs/restored-leader-renews-early.md), [two reports that missed lost writes](bugs/report-misses-reused-decrees.md),
[two needless approvals](bugs/rebuild-sees-a-false-branch.md) and [three failed rebuilds](bugs/meta-rebuild-across-an-election.md).

Rollbacks of entries that no node has stored were tried too, and removed, because nothing can detect them. They are outside the fault model, and lost no write.
Three left a partition dead; in one of them a node had lost its registration, and so its generation.

With 60 seeds instead of 4, 13 scripts failed on 771fefd. Ten assumed something that a seed can break, such as no mark holder at their start, and were corrected. Two concern
full disks. `TestIncident77SlowNodeLosesItsRolesUntilItIsWell` [measured the simulation's own latency spikes](bugs/slow-node-test-measures-spikes.md).

The compaction schedules found [an approval that deleted readable keys](bugs/filter-intact-on-some-copies.md).
