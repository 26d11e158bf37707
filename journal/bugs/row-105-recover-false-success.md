# `recover --wait` succeeded while every partition was dead

**Found by** an independent test of the tools: after an election, `recover` exited with 0 before any node had started.

**Cause.** A new leader presumes each node alive for a lease. Only three commands waited for the end of that, so `recover` took dead primaries for servers.

**Fix.** A first fix made `recover` alone ask again, and left the same fault in approvals. Now `Leader.CheckReady`, which precedes every command, fails
while any node is only presumed alive (`meta/presumption.go`). The partition metrics wait too. The tool recognises that answer and restarts its
timeouts, so a lease of 20 s no longer looks like a missing leader.

**Tests.** `TestLeaderCrashChangesNoAnswerAndNoRecord` crashes the leader at seven moments before and during each of 15 commands, and requires the answer and
the record of the run without a crash. `TestCallOutlastsALeaderThatAwaitsNodes`.

**Cost.** After an election with a node down, each command waits for up to a lease.
