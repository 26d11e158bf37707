# A restored majority overwrote the intact member

**Found by** an independent test of the metadata service. Two members ran on copies of their running directories. The third let its applied
entries be replaced, and a stale copy served.

**Cause.** A member did not store what it had committed, and Raft trusts any leader of a higher term. With equal terms it would even have
kept a different entry.

**Fix.** Members save and compare their last applied entry, with its checksum. A difference [stops the group](../../docs/design/formats/raft.md#forks)
for good. Marking only the two members stale was rejected: four restored members of five would go on.

**Test.** `TestIntactMemberStopsARestoredMajority`, `TestAppendNeverReplacesACommittedEntry`.

**Cost.** Two fields in a file that was already written once a second.

## The last 1.5 s

That fix saved the position once a second, and a follower learned of a commit up to 500 ms late. With the power cut directly after the writes, 100 of 200 still
read nil on real processes, in three runs of three.

**Fix.** The leader applies an entry only once each member has saved its commit. The same runs now refuse all 200 reads. Saving before each member's own apply
would not do: the leader acts before a follower knows of the commit. Saving on a quorum would not either: the quorum may be the two that are restored.

**Test.** `TestCommitJustBeforeAPowerCutRevealsARestore`, `TestBarrierAwaitsAMemberUnlessItIsLateOrUnreachable`.

**Cost.** Each batch of entries takes one more round trip and one rewrite of `state` on every member, and waits for the slowest member that is not late. A member
that freezes delays one decision by 500 ms, and a frozen leader delays its successor by 50 ms. A member that is off or late cannot be awaited without giving up
the tolerance of one failure.

## No fix is possible for a member that misses the commit

**An attempt that failed.** The leader awaited each member's save without a timeout, unless the request failed at once. One follower with a stalled disk then
stopped every decision (`TestGroupCommitsWhileAFollowerDiskIsStalled`). A longer timeout only changes the disk latency from which the bug shows.

The leader must act without member C: a rack power failure can take C with two replicas of a partition, and the third replica must then serve reads. Until a slow
disk answers, it cannot be told from one that never will. Now take these executions:

1. Members A and B are copied at time t. They commit and act on further entries, of which C's disk stores nothing. The power fails, and A and B are restored.
2. The power fails at t.

All three members' disks are equal in both, and so are those of the nodes that saw no later entry. Execution 2 is an ordinary power event, after which those
nodes' copies are proven and must serve. So they serve in execution 1, until a node that saw a later entry returns.
