# The metadata keeps the deletions that a record drops

**Problem.** A record must fit in one log record, so deletions beyond 1 MiB become one range, and key sets beyond 256 KiB are dropped. A copy that had missed them and was
then approved answered `DAMAGED` for the intact keys in those ranges, and its report had called them safe.

| Option | Result |
| --- | --- |
| A higher bound | Two keys of 4 KiB for each of 65,536 blocks are 512 MiB |
| Keep the block numbers without their keys (906d599) | Removed. It helped only a copy with the table, and repeated [a failed attempt](bugs/row-154-summary-of-deletions.md): the index gives a block's whole range, even if the primary has narrowed it |
| Keep the deletions outside the record, and fetch them one by one | Chosen. Exact with or without the table |

**Cost.** The metadata never drops such a deletion, because any former disk may need it. Each takes up to 384 KiB, and needs an approval. A server fetches one at each tick,
and flushes nothing meanwhile. Neither was timed.

## The invariant

A copy that applies a missed deletion serves no key that the primary made absent, and makes no key absent that the primary did not. It answers `DAMAGED` where it cannot tell.
Only the primary's own reads may decide that, so every fix carries their result, and none derives it from an index or from decrees.

| Cause of a lost range | Fix | Rejected by argument |
| --- | --- | --- |
| Key sets above 128 KiB | The primary uploads pages, one for each change of the record, which counts them. The deletion follows the last, so none is in effect without its pages | One large entry: only a higher bound, and each heartbeat repeats it. Smaller deletions: one block can span any number of keys, and the halves would overlap |
| Another lost block on the primary | The key set is read with that block hidden, and lists its range. The copy loses single keys there, none of which the primary could read | Sparing by decree fails for format 1, and for records above a gap |
| A forced rebuild | It keeps the held log's deletions up to the last that both records share, since that one's checkpoint includes the earlier ones. Pages are named by content | Sequences alone: two branches reuse them |

None of this was timed. Pages are never dropped, and take about 2 bytes for each key of the damaged table or 9 for each spared key.

## The limit

Suppose that version 3 dropped a key set, or that every metadata log with it is lost, and so are the copies that applied it. Take two histories in which different blocks within the same
summarized range are deleted, or in which the primary's cache saves different keys of one block. The stale copy and the record are the same in both, and some key has read as absent in
only one. Serving it is wrong in that one, and deleting it in the other. `DAMAGED` is the only right answer (`TestCopyBehindASummaryOfDeletionsAnswersNothingWrong`,
`TestForcedRebuildKeepsTheKeySetsOfItsLog`). A surviving history of approvals could narrow a summary to the reported ranges, but decides no key within them. That is not built.

## The copy's own lost block, and the size of one flush (issue 154)

A copy cannot list the keys of its own lost block, and a later repair would bring deleted ones back, so it lost the deletion's whole range. So did a flush with
more than 256 MiB of deletes in memory, or 512 KiB of single lost keys. All three had one cause: a new gap hid the spared records below it.

A deletion is now a merge over its ranges. It streams the deletes to tables, so they have no bound, and copies each readable spared record above the new gaps.
A gap may then be as wide as the manifest requires: only keys without a record answer `DAMAGED` needlessly. None of this was timed.

| Rejected by argument | Reason |
| --- | --- |
| Rewrite the copy's damaged table | A holder that returns could no longer repair the keys outside the deletion |
| Several flushes for one deletion | The manifest would need its progress, and the gaps of single keys would still exceed it |
| A record kind for "lost" | Exact for absent keys too, but a new table format |
