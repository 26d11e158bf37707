# Row 6309: an approval deleted the keys of a block that running nodes held in quarantine

**Found by** an independent test of the operator's tools.

**Symptom.** After an approved loss, two replaced nodes returned and quarantined their checkpoints, whose oldest table the partition still used. A block of that table then went bad on the three copies.
The report named neither node, and its approval deleted 27 keys that `quarantine export` printed.

**Cause.** A primary asks only the nodes of its record for a block. The record drops a former copy once that is deleted, although its quarantine keeps tables.

**Fix.** In a partition that has had a loss, the diagnosis of a lost block asks the live nodes for their items, as in [row 2311](row-2311-empty-restart-omits-copies.md). It names those with tables outside the record, and has them listed
as former copies, like the copies of [row 142](row-142-recommission-keeps-copies.md). The primary then repairs the block from them. Every approval needs such a diagnosis for its token.

A node could report these tables by itself, but its copy would then be listed, retired and listed again for as long as it has the item.

**Test.** `TestQuarantinedTableOfAFormerCopyRepairsALostBlock`. The finder's script passes, with and without `recommission`.

**Cost.** A second round trip in such a diagnosis. A listed node follows the primary as a learner until the block is repaired or deleted.

**Limit.** The nodes are listed only while the partition has three members. With fewer, the report names them, and advises an export.

**Open.** An independent test of this fix started the former copies after the diagnosis. Its token stayed valid, and the approval deleted 24 keys that they held. No fix was tried.

**Closed** by [masks and late copies](../masks-and-late-copies.md).
