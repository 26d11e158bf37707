# A failed repair permitted a deletion (row 2122)

**Found by** an independent test of the core, on 3dd9de4.

**Symptom.** The primary lacked descriptors, and could not write a block that both backups had. The approval deleted its 24 keys from all three copies.

**Cause.** The last repair had no result. Its local error was only logged, and so was that of a fetch of a donor's tables.

**Fix.** A lost block keeps the outcome of its last repair, and a salvage its failures. Both delay the deletion, and name the primary, by the [rule of row 2121](row-2121-silence-taken-for-absence.md).

**Test.** `TestApprovalDeletesNothingThatARunningNodeHas`. The first case deletes no key.

**Cost.** The approval stays pending while the error lasts.
