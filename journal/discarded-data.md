# Every place where a replica gives up data

Data may go only if it is **redundant**, **void**, or **approved** in this incident. In doubt it goes to quarantine. This list is from
reading each caller of the functions that truncate a log, switch a checkpoint, hide a range or remove a table. It does not cover the log's
own reclamation, the archive's garbage collection or the metadata store.

| Place | What goes | Why it may |
| --- | --- | --- |
| `Merge.copyRecords` | Replaced records; deletes and expired records in the oldest run | Redundant. A delete above a gap stays |
| `Engine.Compact`, `flushEntries` | The input files | Redundant. They fail at a lost block, and [make no gap](bugs/row-079-compaction-erases-intact-keys.md) |
| A merge across a stored gap | Older records of its range | Already hidden, and possibly stale. The proven ones were copied when the gap was made, except by 877d2b1 |
| `rewriteFiles`, `getReadManifest` | The keys that a deleted block may have held | Approved, and [not since repaired](bugs/row-080-unused-approval.md). Before cluster version 3: its whole reported range |
| `rewriteFiles` | Another lost block of the same file | It becomes a gap with its own report. An absent holder keeps its copy, and can salvage it |
| `applyDeletions` | The range of a deletion that names another checkpoint | It becomes a gap with its own report, and the install quarantines the values |
| `applyInstalls`, `adoptManifest` | The former checkpoint and its entries | Redundant if the new tables are durable and add no lost or deleted block. Otherwise quarantine. A copy that catches up [reads them back](bugs/row-115-scrub-skips-blocks.md) |
| `maybeCheckReplacement`, `dropReplacedData` | The same, after a deferred read-back | The same rule |
| `flushRestoredEntries` | Entries | Redundant: they are in its own tables |
| `Manager.Retain`, `Merge.Abort` | Table files | No durable checkpoint, install, offer or quarantine item names them |
| `clipLog` | Entries beyond a seal; [a checkpoint with a lost write](bugs/row-081-approved-write-returns.md) | Void. Quarantine, unless a witness that never stopped shows that they were in flight |
| `replaceLostEntries` | An approved entry | Approved. Quarantine if it is intact |
| `resetDivergedLog`, `DiscardUnchainedEntries` | A log that the digests do not prove | Quarantine |
| `replayEntry` | Entries that a later record of the same decree replaces | Void: an earlier run has truncated them |
| `maybeDeleteRetiredCopy` | A former copy | Redundant once three members have verified theirs, it has [missed no approval](bugs/row-082-former-copy-deleted.md), and [its history agrees](bugs/replaced-copy-hides-contradiction.md) |
| `releaseDisplacedItems` | A quarantine item | Redundant: the durable checkpoint has no lost block, and no deletion that the item lacks |
| `purgeQuarantine` | Quarantine items | The operator's command |

Two places give up more than they must. Each needs a second, independent fault, and neither was run:

- If the other lost block of a rewritten file is part of its index, the gap covers the whole file, although its data blocks are intact.
- `finishReplacedReplay` drops the replaced entries after a damaged one. They matter only if the read-back then finds a lost block.
