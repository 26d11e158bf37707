# Failures on an overloaded host (row 149)

**Found by** the promise check, at load averages of 200 to 400 (`promise-check.md`). Those runs could not be repeated, so each cause below is a
mechanism that gives the same symptom in a deterministic test.

| Observation | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| A cut took 4.4 s to detect | The timeout grew by eight times the noise, also that of the disks | At most 1.5 s, or twice the round trips of working links | `TestCutIsFoundInTimeDuringAnOverload` |
| A healed node stayed out | One slow window kept it out, although the others had the same delays | A delay within twice the noise is no symptom of a node that was unreachable | `TestHealedNodeReturnsDespiteTheQueuesOfAnOverload` |
| `long_outage_during_merges` | Its third copy did not join | See row 140 | |
| `mass_recovery` | A primary dropped its backups after 3 s, although its own sync had not finished either. The reopening needed more syncs | The 3 s count from when the primary is ahead | `TestDiskStallThatThePrimarySharesDropsNoBackup` |
| A slow link was not named | It added 150 ms while the median write took 160 to 370 ms | None: the documented rule blames nobody in an overload | |

A fixed bound on the timeout was rejected: it would blame a node whose links are as slow as all others (`TestSilenceOfTwoUsualRoundTripsBlamesNobody`).

**Cost.** In an overload, a node whose links are silent for 2.1 s loses its roles sooner. A stalled backup is dropped up to one of the primary's syncs later.

## Repeated reopenings, and nodes that stayed out

**Found by** the simulation with 2 s for each disk operation, and by `TestRollingUpgrade` on an overloaded shared disk, where a wiped node stayed out for 90 s.
That run could not be repeated either. The last column is one run of four real nodes before and after the fix.

| Cause | Fix | Test that fails without it | Real processes |
| --- | --- | --- | --- |
| A backup finishes its running group commit first, so with equal disks it is up to one commit behind. That exceeded the fixed 3 s | It gets three of the primary's own recent sync waits, and ten for the tables of a flush | `TestEquallySlowDisksDropNoBackup`, `TestPartitionRecoversFromSyncsThatOutlastTheStallTimeout` | About 2 s for each operation, for 70 s: 30 drops, and 0 |
| A blame needs five slow seconds of eight, but one in a hold-down of up to 80 s prolonged it | A symptom needs three of eight, or a pause beyond the lease | `TestOnlyFrequentDelaysKeepASlowNodeImpaired` | A delay that moves among the nodes: still out after 60 s, and back after 22 s |
| An impaired node times its disk all the time, but idle nodes did not. It was compared with their last sync, however old | A node times a sync when an impaired one probes it | `TestNodeReturnsToAnIdleClusterWhoseDisksAreAsSlow` | Back after 44 s, and 10 s |

In 120 simulated seconds with 2 s for each operation and a restart of the primary, about 1,057 of 1,200 writes now succeed, against 587 to 615 (four seeds).

**Wrong guess:** that a wiped node syncs slowly because its new log has unwritten extents. The log is filled with zeros first.

`long_outage_during_merges` once found no remote mark, presumably because stalls had made its survivor drop its holders. The scenarios that need a holder now
wait for one, which `status --json` lists as `mark_holders`. A review found that a long wait lets a late holder pass, so a simulated test checks the
documented delays (`tests-under-stalls.md`).

`TestGoldenDirectoriesOpenWhole` ran `bootstrap` once, which waits 10 s for a leader. It now waits for `/readyz` of each member first; a review rejected repeating the command. That this caused its failure is a guess:
it passed on two cores beside six busy loops.

`mass_recovery`, `single_node_faults`, `partial_cuts_of_one_node` and `expiry_after_approval` had each failed on an overloaded machine. Before these fixes,
each passed once on three cores beside nine busy loops, at a load average of 120. Their causes are unknown.

**Fixed timeouts.** From about 3 s for each operation, a group commit took 6 s, so every disk counted as stalled at every commit. A disk now stalls only after three times
its last group commit, of which 30 s count. That alone still gave 6 new ballots in 300 simulated seconds for one seed, because a primary waited at most 9 s for a backup. That wait now
follows the last group commit too, and each of four seeds has 4 (`TestEquallySlowDisksCauseNoRepeatedReopening`): two for the test's restart, and one further reopening.
A disk that hangs directly after a slow commit is found up to 90 s later. This was not run on real processes.

**An error of the simulation.** With 8 s for each operation it still had 16 to 54 new ballots (four seeds). It delayed a group commit before the write, so that commit also covered the records
that arrived meanwhile, and the follow-up that they had requested was empty, but took 8 s too. A record that arrived late in it measured a short commit, which lowered the stall timeout for the next one.
The product is unchanged.

| Model of a slow disk | New ballots at 8 s | Other effect |
| --- | --- | --- |
| Write first, then wait, unless the sync is empty (chosen) | 2 to 4 | With 100 ms, one seed of `TestCutNodeIsBlamedWhileAnotherIsImpaired` had no blame within 7 s. In three of seven windows the node's worst round trips exceeded an eighth of its disk delay, which counts as a shortage of CPU |
| No empty follow-up | 2 to 4 | With 100 ms, one seed of four had its blame after 13 s instead of 5 s. The cause was not examined |
| No empty follow-up from a latency of 1 s (df0fd4c5) | 2 to 4 | None. Shorter commits never raise the stall timeout |

The first model is the most faithful, and the threshold of the third only served one test, so the simulation now uses the first. With the later code every seed of the
incidents passes, that test included, and one rollback schedule found [a refused rebuild](meta-rebuild-across-an-election.md). Round trips that
are worst in a window can still delay the blame of a slow disk. A detector that compares typical ones was not tried, since it may blame nodes that are short of CPU.

**Cost.** After a slow sync of its own, a primary waits up to 9 s for a backup, and less with each second. A node that is slow for under three seconds in eight gets its
roles back. Up to three idle nodes sync a few times a second for each impaired one.
