# A deletion masks, and a late copy is replayed

## Problem

The approval of a lost block made its keys absent for good, so the primary had to prove that no node, quarantine or store had them. Each patch of that proof
left another window: four steps for [row 5103](bugs/row-5103-proof-undoes-a-deletion.md), then rows [6201](bugs/row-6201-two-endpoints-pass-sync.md) and
[6309](bugs/row-6309-approval-ignores-a-quarantined-table.md). No such proof exists: a copy can always appear after the last check, since a proposed entry cannot be withdrawn.

## Invariant

*A deletion destroys nothing that a later copy could supply. It masks only the records of its blocks. A copy that has them ends in quarantine under an alarm,
and a replay restores a key exactly if that copy is proven to have its newest value, and no write or delete has followed.*

Half of it already held: a copy quarantined its data before it switched to a checkpoint with an approval that it had missed. But the replay listed the whole block as
`damaged`, because it could tell neither which keys were masked nor whether a value was the newest, and nothing ever read the archive again.

## Options

| Option | Verdict |
| --- | --- |
| Keep the gap, and salvage into it when a copy returns | No operator step, but a key that has read as absent returns unasked (P6), and every merge must carry the gap for good. Not built |
| Replay with the condition "unchanged since the record's decree" | Not built: an absent key has only the bound `ErasedBelow`, which a deletion raises above all its records, so every key would be `undecidable` |
| The same with the deletion's checkpoint as the bound, for each key of the range | Restores a key that a newer table had deleted, once a merge has erased that delete (`TestReplayRestoresNoKeyThatWasDeletedBeforeTheApproval`) |
| **The same for the deletion's key set, from a copy that reaches its last write** | Chosen. The key set existed for copies that miss a deletion, and has exactly the keys without a record |

New stored state is two fields of a deletion, and one of a quarantine item. The leader applies the key set, which can have megabytes, so a node gets only the blocks and one position.
Each key is a `model.Replay`, so repetition, inheritance and the order against lost writes are decided by the code that replays those.

The archive is searched by each primary for 14 days, with no stored progress: it quarantines only while a masked key still has no record. A stored flag would be cleared by the
primary that reads the wrong store, which is row 6201 again.

## Wrong guesses

- The position of the block's file as the last write. A gap or a second lost block above it can hide a later write of the same key, and the older table's copy would then restore
  the older value (`TestReplayRestoresNoValueBelowAnotherMask`).
- Every key of the first version was `undecidable`. The rewrite of the damaged file reset `ErasedBelow`, which then became the position of the deletion's own flush. It is now that of its base.
- A chain of bounds across two deletions. A merge after the second may erase a delete from between the two, so the keys of the first stay `undecidable`.

## What went, and what stays

Deleted: the awaited copies with their causes in the evidence and the diagnosis, the outcomes of repairs, the expiry of a deletion request with its handoff, the check of the primary's mount,
the end of an inherited approval, the revocation of a waiver, and the simulation's oracle of needless deletions.
Without tests and generated code, the first commit deletes 388 lines and adds 1,027, of which about 370 search the archive. `node/approval` has 634 lines instead of 484, `node/deletion` 648 instead of 496, and `node/salvage` 528 instead of 600.

One last attempt stays, because a repair spares the replay. So do `-noarchive` and the leader's refusal under a primary without access: the search
ends after 14 days. The quorum for a deletion stays for [row 4305](bugs/row-4305-unheard-approval-is-undone.md).

**Cost.** A running copy that fails for longer than the last attempt now causes absent keys and a replay, where the approval used to wait. A partition with a deletion lists its archive once a minute for 14 days, and keeps its deletes.

**Limits.** A masked collection that has changed since is only exported. A later deletion or salvage in the partition makes the unreplayed keys `undecidable`. The search reads the cluster's own archive, and the source of
a restore only while that holds the history.

## Tests

`late_copy_test.go` has the three rows. The tests of the deleted waits keep their faults, and now require every value after a replay. `mask_oracle.go` checks the invariant at the end of each random schedule.

On real processes, one run for each row masked 56 of 400 keys. One of them was then overwritten and one deleted. Each time an alarm advised the replay, `export` had all 56, `purge` refused,
the replay restored 54 and kept the later write and the delete, and `purge` then ended the alarms. Row 5103 had 700 ms of latency on the members' disks, and all three copies had repaired the block.
Row 6201 had two MinIO servers.

The oracle met no late copy in 300 random schedules, so `TestMaskSchedules` steers toward one: 200 of them check 106 disks and 303 records. It showed that one last write for all overlapping blocks of a deletion
left a copy of the older table unproven for every key. The leader now decides that for each key. A review of the calls of `switchManifest` found one that bypassed the quarantine: an assembler's flush of a long archived log
(`TestAssemblerQuarantinesItsMaskedKeysBeforeItFlushesTheArchive`).

`TestCopyThatCompletesTheQuorumRepairsAnApprovedBlock` failed in 3 of 12 seeds, also before this change: the last repair and the last round of salvage attempts waited for a node that was down, so the deletion took 1.2 to 4.2 s,
by the phase of the periodic repair. Both now skip such nodes. Skipping them in the salvage alone changed nothing.

An independent test found that any lost write of a key, even an older one, made its masked value `superseded`, so that a purge destroyed it. A masked key is kept history, on which lost writes build. It is now replayed first, and is never
`superseded` (`TestLostWritesAreOrderedAgainstAMaskedKey`).

A review found that the waits were also gone before the finalization, when a deletion cannot store its last writes. A copy that had only the entries was then `undecidable`, where e2314da2 had waited for it.
So no deletion is requested or recorded before cluster version 6 (`TestApprovalDeletesNothingBeforeTheFinalization`). Keeping the waits for that version would have kept the whole former mechanism.

The search first skipped each key whose record was newer than the deletion, so `SALVOR.ACCEPT` or an expiry hid a collection's masked elements from it. Only a replay, an assignment or a delete now does (`TestArchiveSearchKeepsAKeyThatWasNotReplaced`).

A block's range can start between a header and its elements, so the replay read such a collection without its header, and skipped it. The ranges now include each prefix of a bound that may own a record of the block
(`TestOwnedRangesHaveEachCollectionOfABlockWhole`), and a masked element without a header is `damaged`.

The replay of a masked key counted as an assignment, so it superseded an older lost write although the key had only had an expiry or an increment since. `Replay.KeptBelow` has the primary record it as older content with later writes,
which leaves that lost write `undecidable`, also when its disk returns after the masked item is purged.

## The purge

Four of those findings had one shape: the replay misjudged or omitted a masked key, and the purge, which trusted it, destroyed the only copy. The invariant is therefore separate: *no outcome of a replay permits the deletion of an item
that may have keys of an approved block.* Such a purge needs `--force`, as in cluster version 5. The runs on real processes above preceded this rule. A finer one, which compares the item's raw keys with the replay's rows, is not built.
