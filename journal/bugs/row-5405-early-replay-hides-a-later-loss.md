# Row 5405: the replay of one approval settled the writes that a later one had lost

**Found by** an independent test of incidents, with two approvals whose disks returned one after the other.

**Symptom.** The first replay applied older writes. The second took them for a client's, called the newer lost writes `changed_since`, and a purge deleted those.

**Cause.** [Row 3301](row-3301-replay-of-a-stale-copy-blocks-later-writes.md) records a replayed write only while its own approval lacks an item from the last write set.

**Fix.** It is also recorded while any other approval lacks one. [Row 5411](row-5411-replays-of-two-approvals.md) has the remaining cases.
Each approval needs the items of two members, since one may have lost synced writes (`TestReplayFromOneMemberOfAWriteSetBlocksNoWriteOfTheOther`).

**Test.** `TestReplayOfAnEarlierApprovalBlocksNoWriteOfALaterOne`. The finder's script passes.

**Cost.** That of row 3301, in more replays.
