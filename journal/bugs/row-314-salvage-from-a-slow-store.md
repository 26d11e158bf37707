# The last salvage times out on a slow store (row 314)

**Found by** the work on row 311, which left it open. With 12 s of simulated latency, an approval deleted keys that the archive held.

**Cause.** Three waits were too short for a store that answers. A salvage gave a read of many requests 30 s in all, and the fetch of its tables 2 s.
The last repair gave the archived table between 1 and 16 s.

**Fix.** During a read the primary lists the partition's directory, and each answer restarts the 30 s, for up to 30 minutes. The fetch has 30 s from its last answer.
The last repair also reads the lost blocks from the archived table, with 30 s for each request.

**Rejected.** A timeout of 5 minutes failed `TestHungStoreDelaysAnApprovedDeletionOnlyUntilItsTimeout`. So did the first version of this fix, in which the deletion
also awaited a further round of the salvage that began during the repair.

**Tests.** `TestApprovalDuringASalvageFromASlowStore`. On real processes, with MinIO behind a proxy that delayed each read by 8 s, 36 of 1,000 keys were lost before the fix,
and none after it. Keys in an archived table survived that delay before the fix too; the test needs 25 s for them.

**Cost.** One listing a second during a long read. A store that answers listings and hangs on one object delays a deletion by up to 30 minutes.
