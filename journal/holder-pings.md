# Holders end the reads of a run that may still exist

**Problem.** In the [dark-site drill](dark-site.md), remote marks proved the partitions with one copy 2 s after the metadata quorum, and their second copies
were due 5 s later. They opened after 31 s. The lone witness might be a copy of a running node's directory, so the leader awaited the
[old primary's isolation timeout](remote-marks.md#if-r-is-still-running). The holders' fences already stop that write set's commits, but not its reads.

| Option | Verdict |
| --- | --- |
| Count the timeout from before the outage | A renewal needed only two members, and one of any two may have stopped a moment ago. Only wall clocks say otherwise, and they may jump |
| Prove by the machine's identity or address that the former run has ended | Cloned machines and containers share those. It would weaken the fault model |
| Confirm each read without a lease with all holders | No wait at all, but one dead holder would stop reads during every election |
| **Reads without a lease need recent echoes of all holders but one** | Chosen |

**Rule.** A run without a renewal for 1 s pings its holders twice a second. A holder echoes only in the run of its grant, and not after it has
answered the leader's query for that grant. A holder is lost once the run has sent neither an echoed ping nor a renewed heartbeat for 5 s. With two lost holders
and no lease, the run neither answers a read as a primary nor echoes a read's check as a backup.

**Why it is safe.** Let two holders of the witness's former run R have answered, each with a mark, by the time T on the leader's clock.

- A mark shows that R had applied the grant, and the grants of an ended run never change. So both are holders in R's own view.
- Each ping that they echoed was sent before T, and each renewal of R precedes the registration of the next run. From 5 s after the later of the two, with drift, and after its
  lease, R has lost both.
- R is in the recorded write set, so a primary without a lease needs R's echo of a check that it sent after the read began, or is R. The primary's own lease is awaited as before.
- A grant has the flag `IsPinged` from cluster version 4 on. So the leader counts only holders that the run's program pings.

The leader keeps the witness's run only in memory. After an election, or with fewer than two answers, it awaits the isolation timeout.

**Upgrade.** At first only new grants had the flag. No restart follows `upgrade finalize`, so an upgraded cluster kept its earlier grants, and its first outage still took 31 s.
The leader now renews them, one at each heartbeat of their node.

**Gain.** The median time to writable of the partitions with one copy fell from 31 s to 8.5 s in scaled drills (42 and 15 nodes, one run each). The wait is now hidden behind `replace_lone_after`.

**Cost.** Without a metadata quorum, the reads of a node's partitions stop after 5 s instead of 30 s if two of its holders are down. Their writes stop with the first.

**Checks.** `holder_ping_test.go`, its six mutants and the random schedules with duplicates test the code. `spec/pings.pml` has the argument above for three holders that
restart, with late and lost echoes. It found no counterexample, and one for each of seven removed guards. It has one clock, so it does not check the drift margin.
