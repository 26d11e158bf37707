# Row 4202: the loss window of a restored partition began after its writes

**Found by** an independent test of restores.

**Symptom.** A report that kept nothing of a restored partition said that its 217 writes were made between the new cluster's bootstrap and the restore. The source had made them before that.

**Cause.** Without a kept entry, the window starts at the partition's first event.

**Fix.** In a restored cluster, that start is unknown.

**Test.** `TestLossWindowOfARestoredPartitionIncludesTheWritesOfItsSource`, with the mutant in `restored_window.yaml`.

**Cost.** None.
