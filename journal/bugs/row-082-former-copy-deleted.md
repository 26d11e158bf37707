# A replaced copy was deleted with the last values of an approved block

**Found by** an independent test of table damage.

**Symptom.** A replaced copy returned after a block's approval. It had the 36 deleted values, and was deleted without an alarm.

**Cause.** After the deletion no member has a lost block, so their verification passes. It shows that the members are intact, and not
that they have what the former copy has. Only a copy that adopts a checkpoint compared approvals.

**Fix.** A retired copy makes the same comparison with the record. If it has missed an approval, its data goes to quarantine, with an alarm.

**Test.** `TestRetiredCopyOfAnApprovedBlockIsQuarantined`, with the values in a table and in the log. The first case exports all 36.

**Cost.** Such a copy keeps its disk space until `quarantine purge`.
