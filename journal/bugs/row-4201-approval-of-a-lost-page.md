# Row 4201: the approval of a lost digest page deleted readable keys

**Found by** a review of the code, and reproduced on real processes by an independent test of the core.

**Symptom.** Both copies of one page were bad on every node. Every key still read correctly. The approval then deleted 3,324 of 8,000 keys for a leaf, and all for the root. No data block was damaged.

**Cause.** Reads used the cached page, the summary and cached index blocks, while a scrub looked only at the device. [An earlier fix](../cached-block-hides-a-loss.md) had dropped only the cached data blocks. Nothing repaired a page without a copy.

**Fix.** A page is a function of the blocks below it, and its parent proves the result. A read that finds no intact copy computes it, and a scrub stores the computed or cached page. If a mirrored block stays lost,
the node drops the file's summary, pages and index blocks, so that its reads fail before the approval deletes their keys.

An independent test of the first fix found that a lost root stayed lost beside a lost leaf. The node now also computes such a page from the payload alone. After a failure, it does that again only in its next run.

**Tests.** `TestAllPagesAreComputedFromThePayload`, `TestLossOfAMirroredBlockIsRepairedOrVisible` and `TestCachedPageIsRestoredAlthoughABlockBelowItIsBad`, with the mutants in `lost_pages.yaml`. `TestKeysBelowALostPageFailOnceItIsKnown` now also damages a block below its page.

**Cost.** If a page cannot be computed, each read below it first reads up to 1 MiB.
