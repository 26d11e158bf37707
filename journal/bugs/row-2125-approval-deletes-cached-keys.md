# An approval deleted keys that the block cache still served (row 2125)

**Found by** an independent test of the core, on 3dd9de4.

**Symptom.** With the report open, every key returned its value. The approval then deleted 24.

**Cause and fix.** It is [known issue 990](../cached-block-hides-a-loss.md), whose fix followed that release.

**Test.** `TestLostBlocksNeverExposeOlderValues` and `internal/storage/engine/cached_block_test.go`. On real processes, the 24 keys that the approval deletes now answer `DAMAGED` before it.

**Cost.** None beyond that fix.
