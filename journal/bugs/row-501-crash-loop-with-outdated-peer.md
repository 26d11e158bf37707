# A crash loop beside an outdated peer hides a restored member (row 501)

**Found by** a review of the fix for [row 500](row-500-crash-loop-hides-restored-member.md), and confirmed in simulated time.

**Symptom.** One of five members is restored without `--restored`. It starts 128 times, and each time meets only a peer that missed the lost run.
A peer that has recorded that run then no longer exposes the disk.

**Cause.** The outdated peer may record each run, so each evicts one of the last 64.

**Options.**

| Option | Result |
| --- | --- |
| Keep every run until all peers have recorded a later one | A crash loop beside an absent peer grows `raft/state`, which every commit rewrites, by about 45 bytes a start |
| Save the run for each peer before its first handshake | One more write for each peer. On a slow disk it pushes the second peer's answer beyond the 250 ms in which that can refuse a copy |
| Note the handshake in memory, and save it with the next write of the state | Chosen. The last 64 runs cover the interval, and a peer's list usually has two sequence numbers |

A record at or above the peer's last known one must now be a run that the disk has. If a run dies before any write after a second peer's handshake, and that peer then
misses 64 starts, an intact disk counts as stale. That costs a recovery from the peers, and no wrong vote.

**Test.** `TestRestoredDiskIsDetectedAfterACrashLoopWithAnOutdatedPeer`.
