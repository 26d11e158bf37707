# A crash loop beside an outdated peer hides a restored member (row 501)

**Found by** a review of the fix for [row 500](row-500-crash-loop-hides-restored-member.md), and confirmed in simulated time.

**Symptom.** One of five members is restored without `--restored`. It starts 128 times, and each time meets only a peer that missed the lost run.
A peer that has recorded that run then no longer exposes the disk.

**Cause.** The outdated peer may record each run, so each evicts one of the last 64.

**Open.** Two fixes were considered, and neither was built. Keeping every run lets a crash loop grow `raft/state` without a bound. Saving the last run sent to each peer
adds a write to each peer's first handshake. On a slow disk that would push the second peer's answer beyond the 250 ms in which it can refuse a copy.

**Test.** `TestCrashLoopWithAnOutdatedPeerHidesARestore`, an expected failure.
