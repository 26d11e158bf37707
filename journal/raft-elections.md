# Raft: time to a leader, and confirming it

Nodes wait for a metadata leader after a power event, so an election is on the headline path. Short
timeouts would make it fast, but the same machine runs 400 other processes.

All figures: three member processes on loopback and one disk, a shared 32-core VM with a load average of
3 to 50 from other work. Times run from process launch (or the signal) to `BecomeLeader`.

## Choice

The timeout stays long (400 ms), and the waiting that is not failure detection is removed.

1. A follower campaigns at start, and exactly 400 ms after the last message. hashicorp/raft checks at
   random intervals of 400 to 800 ms; lowering the timeout through `ReloadConfig` forces a check.
2. Pre-votes are retried within a campaign, because the peer may still be starting.
3. Simultaneous campaigns split the vote, so candidates with equal logs yield to the lower name, and a
   member that has granted a pre-vote suspends its own campaign for 200 ms.

| ms, median / maximum | All | Without 1 | Without 3 |
| --- | --- | --- | --- |
| New group (20 runs) | 39 / 160 | 585 / 792 | 1,088 / 1,652 |
| Restart of all (40) | 39 / 66 | | 109 / 1,672 |
| Leader killed (10) | 405 / 418 | 718 / 1,100 | 401 / 1,724 |
| Leader paused (10) | 409 / 415 | | |
| Leader stopped, with handover (10) | 20 / 25 | | |
| Restart of two members of three (10) | 273 / 278 | | |
| Restart with a 30 MB snapshot and a 10 MB log (40) | 196 / 407 | | |

Two of three wait 250 ms for the third to contradict their disks (`raft-lost-state.md`). The first
version of 3 also deferred to pre-votes that it refused, and a killed leader took 604 ms to replace.

With the members and 25 or 100 busy loops pinned to 2 cores, and 100 proposals/s offered, there was no
election in 12 s. A restart among the 25 loops took 887 / 1,154 ms, at a machine load average of up to 95.

## Library behaviour that needed a workaround

Found by reading v1.7.3, except the codec, which a profile showed.

| Behaviour | Workaround |
| --- | --- |
| `VerifyLeader` counts replies to heartbeats that were sent before the call | Own heartbeats, one in flight per peer: 0.17 ms per call, no disk access |
| The heartbeat fast path sets the term concurrently with the main goroutine | A read-only reply, and the heartbeat is queued for the main goroutine |
| Replication backs off for up to 10 s | The transport retries at most 200 ms apart. After 13 s down, a member applied the missed entry in 532 ms, and in 916 ms without this (one run each) |
| A follower commits up to its own last index, which the request may not have matched | The leader clamps the commit index |
| After `InstallSnapshot` it keeps divergent entries, or a cached last index of deleted ones | The library is restarted on the new snapshot |
| It rejects a previous index that it has compacted | The request is trimmed, and the log keeps the snapshot's last entry |
| Its codec decodes byte strings over 256 KiB in quadratic time | Entries travel in fragments: a 10 MB commit fell from 300-350 ms to 230-250 ms |

## Idle cost

A leader used 5.4% of a core and a follower 2%. Heartbeats every 80 to 120 ms instead of 40 to 80, and a
commit timeout of 250 ms instead of 50, brought that to 3.3% and 1%. Sending both heartbeats on one
100 ms tick gave 3.0%, which is within the noise. Fewer heartbeats would shorten the tolerated stall.
Followers now apply an idle leader's last entry up to 500 ms late, which nothing waits for.

## Slow disks

Two tests found no leader for a minute on a machine at a load average of 400. With `local limit metas --disk-latency 600ms`, a
restarted group likewise had none after 30 s: storing the votes outlasted every campaign. The campaign's timeout now doubles with each
term that elects nobody, and that group had a leader after 32 s, of which 8 were the start (one run each; 13 s both ways at 250 ms).
A term advances only after a won pre-vote, so an absent quorum never lengthens the first election.
