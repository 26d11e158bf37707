# Tests that a stall of the machine could fail

**Found by** repeating the tests on six overloaded cores, and by stopping the test process at random for 0.1 to 0.9 s.

| Test | Cause | Now |
| --- | --- | --- |
| `TestPipelineEqualsSequentialExecutionUnderRetries`, `TestClientsThatNeverReadHoldBoundedMemory`, `TestAdvancingPipelineHidesNoHalfClose` | The 20 s that detect a hang counted from the dial, so they bounded the whole test. Each failed that way with the race detector | They count from the last input, or the last skipped reply |
| Every RESP test | The server takes a gap of 2 s for a pause, and closes its connections | The fixtures detect pauses only from `stopClock` on |
| RESP tests with go-redis | Its default timeouts bounded a pipeline of 32 MB, and it repeated commands on new connections | 20 s, and no repetition. `TestGoRedisWorksWithDefaultOptions` keeps the defaults |
| `TestProposalsAreAppliedInOrderOnEveryMember` | An election discards proposals | An ended term must have applied a prefix, and a whole term must apply all |
| Promise scenarios that need a mark holder | They waited 1.4 s, but a holder that stalls for 0.2 s is dropped for 10 s | They wait until a holder has stayed for a lease. `TestNodeGetsAHolderWithinASecond` checks the delays in simulated time, and fails with a `holderSearchDelay` of 1.5 s |
| `TestLeaderKeepsLeadingIfEveryDiskHasStalled` | The leader decides only while it hears its followers, presumably not after they have tried to campaign on their stalled disks | The test then starts a new group, and ends only with the decision |
| `TestRebuildIsSavedWithItsCommit` | Elections gave both histories the same last entry (`equal-last-entries-hide-a-fork.md`) | That bug is fixed, and the test is as it was |

The second, third and fifth cause come from reading the code, not from a failure in these runs.

**A review** of these changes found two that were less strict. With detection suspended, no RESP test required that an idle server keeps its period;
`TestIdleProcessIsNotPaused` does. The test of proposals repeated without a limit, and waited 20 s for a follower to name its leader. It now has three attempts, in one of which the
original assertions must hold, and no leader may give up.

**No finding.** The 129 mutants whose tests have goroutines or random inputs were each run 2 to 67 times. None survived a run.

**Not changed.** Four browser tests, two tests of `internal/server` and one case of `TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone` timed out in the heaviest overload.
`TestMassRouteChangeCompletesEveryWaitingWrite` and `TestIncident50CopyOfAMemberIsRefusedAndEvictsNobody` timed out only with the stops, for unknown reasons.

**`TestLargeLogTriggersASnapshot`** timed out again with the race detector, at a load of about 400 on 32 cores. A profile puts half of its time in the detector's
shadow memory. It has one member and needs no socket, so it now runs in simulated time, with the same workload and limit. It fails if the threshold is doubled.

**`TestConfirmLeadershipDoesNotWaitForADisk`** failed once with the race detector: a confirmation returned false, which means that the term had ended. A stall of 400 ms does that,
by design. The test now runs in simulated time over pipes, with the same assertions. `TestIncident50CopyThatOnlyOnePeerDialsDoesNotJoin` failed in the same run, for a
[real bug](row-390-copy-of-a-member-joins.md).

**Two tests of real processes** failed once each at a load of 160 to 400 on 32 cores, and kept no evidence. Their limits are unchanged.

| Test | Failure | Repetition | Now printed on failure |
| --- | --- | --- | --- |
| `TestIncident56OnRealProcesses/cut_off` | A worker made fewer than 40 cycles in a minute, without an error | No worker hung in over 120 runs, 80 of them with random stops of nodes and members. With six clusters on three busy cores, all 64 workers fell to one cycle a second together, and a phase took 33 s in place of 1.5 | Each worker's count, which tells a hang from a slow machine |
| `TestInstalledBinary/rolling_upgrade` | 11 timeouts, in a run of 165 s | Seven runs whose load lasted 4 to 18 s had no error. With four or eight clusters on two busy cores, runs of that length had timeouts, mostly with stalls of the load generator itself | The intervals with errors, and the processes' logs |

A shortage of CPU time thus gives both symptoms. That it caused these two failures is not proven.

**At a load of 500, with a slow disk,** `TestGoldenDirectoriesOpenWhole` found a [real bug](row-440-timed-out-writes-starve-later-ones.md).
`TestIncident56OnRealProcesses` and `TestIncident43IdleClientsStarveNeitherDiskNorReplication` got `UNKNOWN`, with "no response before the timeout" or "the primary
changed while the write was pending". From the code, only `expireCall` ends a write with either text, so neither precedes its deadline. These failures were not reproduced.

**The upgrade tests dialed 127.0.0.1:6379** in that run. Until a cluster with changed addresses has a leader, its provisional `status` shows live nodes without a
`client_address`, [by design](row-159-clone-writes-to-original.md). go-redis replaces an empty address by its default. The tests now skip such a node.

## Sources of run-to-run variation

About one full run in three failed, each time in another test. These sources were examined.

| Source | Finding | Now |
| --- | --- | --- |
| Property tests | rapid drew a new seed in each run, except under the mutants | `propertytest.Check` fixes it, and `test/imports` forbids `rapid.Check`. A loop around one check then repeats its cases, which briefly weakened the recovery properties |
| Simulated incidents | Two runs gave the same traces for 1,339 of 1,341 tests and subtests. The other two iterated over a map | They sort its keys |
| Expected failures | No `ExpectSymptom` ran on real processes | Unchanged |
| Go's default timeout | The incidents yield the CPU, and took 603 s in one loaded run. On two cores they had run five sixths of their scenarios after 600 s | The lane allows an hour. With fewer than four cores, `go test ./...` runs a third of them; the lane `simulations` still runs all |
| Tests with sockets or real processes | 266 runs of their packages at a load of 100 to 1,300, with and without the race detector, 36 of them with random delays in syncs, event loops and Raft's handshakes. One failed, during a stall of 28 s | See below |

`TestDocumentedSettingsPreventResends` counted a node's transient error as the library's behavior, and now repeats an attempt in which its proxy saw one. `TestAuthorityRotatesUnderLoad` permits such errors,
but the driver of redis-py printed only their class. On two cores, a drill once got no routes within its client's timeout, directly after the cluster was healthy, presumably in an election. It now repeats that attempt.

A failed test prints the end of each process's log (`localtest`). Many tests still send single commands that a stall of over 4 s would fail.

**Not explained.** In a second run on two cores, which a full CI shared, three drills timed out, and for almost four minutes no process got the lock of the port registry.
The likely holder is the starved test process of those drills; no code waits under that lock. The incidents' sample took 238 s in that run.
