# Row 5411: separate replays of two approvals overwrote or hid each other

**Found by** `TestReplaysOfTwoLossesLeaveTheStateOfAHistoryWithoutThem`, which was written after [row 5405](row-5405-early-replay-hides-a-later-loss.md).

| Symptom, each with exit code 0 | Cause |
| --- | --- |
| The first approval's `SET n 6` was replayed and purged. The second's checkpoint then wrote its sum, which built on the older 5 | Only the command compared the two losses, and only if it had both items |
| The disks of the second approval returned first, and its `EXPIRE` wrote the old value again. The first's `SET` was then `changed_since` | That replay looked like an assignment |
| With both items, a collection lost the expiry of the first loss | The second had emptied the key, which counted as an extension of that expiry |
| An expiry of the first loss had passed, and removed a collection that the second had made persistent | The replay applied each in turn. That expiry is now `undecidable`, and so are the second's writes if it has passed between the two replays |
| A pop of the second loss removed the item that the first's replay had put back (found by an independent test of this fix) | It ran again on a key that counted as unchanged. It is now `undecidable`: `TestPopOfASecondLossTakesNoItemOfTheFirst` |

**Invariant.** The lost writes of two approvals are of two histories. One replaces the replay of the other only if it is later, and states nothing that it has merely kept.

**Fix.** In a partition with several approvals, a replay records on each key which approvals have been replayed, and the primary enforces the invariant. Plain writes are recorded too while any approval lacks an item from its last write set.

**Tests.** That property test, `TestPassedExpiryOfOneLossRemovesNoCollectionThatTheNextHasKept` and `TestReplayOfAnotherApprovalNeedsAReview`. Both orders were confirmed on real processes.

**Cost.** Three fields in a replay, and one more small record for each key. If disks return in the reverse order, each key of both losses needs a review.
