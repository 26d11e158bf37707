# A member with a full disk counted toward the quorum

**Found by** an independent test of the operator's tools. With one follower full and the other down, `status` reported a quorum and `diagnose` said that no action
was needed, while no failover could commit. Nothing named the full member.

**Cause.** The leader counted each member that answered a heartbeat, which needs no disk.

**Fix.** A member that answers for 10 s without holding the committed entries has `member_down`. If the quorum needs it, the leader's reports say `no_quorum` and
name it. A resignation was rejected: it would end the leases of the partitions that still serve.

If it was the leader that went down, its successor could not commit its first entry, and `status` failed with the advice to run `status`. A member now reports
its directory as `unwritable`, and `status` gives a provisional report that names it.

**Test.** `TestMemberThatCannotAppendDoesNotCountTowardTheQuorum`.

**Cost.** None. Requests to a partition that cannot fail over still get `TRYAGAIN` or `UNKNOWN` in this state.
