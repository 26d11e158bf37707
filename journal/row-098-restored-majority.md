# A restored majority overwrote the intact member

**Found by** an independent test of the metadata service. Two members ran on copies of their running directories. The third let its applied
entries be replaced, and a stale copy served.

**Cause.** A member did not store what it had committed, and Raft trusts any leader of a higher term. With equal terms it would even have
kept a different entry.

**Fix.** Members save and compare their last applied entry, with its checksum. A difference [stops the group](../docs/formats/raft.md#forks)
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
