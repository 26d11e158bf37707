# A replaced copy was deleted with committed writes that its partition lacked

**Found by** an independent test of contradictions.

**Symptom.** Two disks lost 100 synced writes. The third copy was replaced, and returned after three failovers. It was deleted, and nothing stopped.

**Cause.** Once a copy's seal is pruned, only digests show a contradiction. Learners and assemblers compare them, and a retired copy did not.

**Fix.** Such a copy asks the primary for the entry at its committed point before it deletes itself. After a checkpoint the primary no longer has
that entry, which remains the documented exception.

**Test.** `TestReplacedCopyShowsAContradictionAfterItsSealIsPruned`. In the first case the partition stops, and the writes are in quarantine.

**Cost.** One round trip. A retired copy that cannot reach the primary stays until it can.
