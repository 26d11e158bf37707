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

**Still open.** With 2 s for each disk operation on all three nodes, 307 of 600 simulated writes now succeed, against 30. After a restart of the primary
it is 157 against 33, and the partition still reopens repeatedly in some seeds, without an alarm. It recovers when the disks do.
`TestPartitionRecoversFromSyncsThatOutlastTheStallTimeout` marks that as an expected failure.

On an overloaded shared disk, a wiped node of `TestRollingUpgrade` was found slow again and again (syncs of 1 to 11 s), and stayed out for 90 s. That is not fixed.

`long_outage_during_merges` also failed once in another way, at a load average of 390: its lone survivor had no proof by a remote mark, and stayed unavailable.
Presumably stalls had made it drop its holders, which it gets back only after 10 s. The scenario waits 3 s.

**Cost.** In an overload, a node whose links are silent for 2.1 s loses its roles sooner. A stalled backup is dropped up to one of the primary's syncs later.
