# Kept deletes filled a backup's disk

**Found by** an independent test of the [fix for omitted deletes](row-116-exports-omit-deletes.md), before its release. With one node down and 2 MB of
live data, a backup's tables grew to 110 MiB, and the partition stayed read-only.

**Cause.** That fix kept deletes for 14 days under each primary, whatever their size, and yielded only to the primary's own lack of space.

**Fix.** They may take a sixteenth of the tables, or 1 MiB. The manifest counts them, so a new primary does not start over. They yield to any member's
lack of space, and so do the deletes that are kept after an approval, which had no limit either.

**Test.** `TestDeletesForAnAbsentCopyAreBoundedAcrossPrimaries` and `TestDeletesAreNotKeptWhileABackupLacksSpace`. In the first case the tables now take 3 MiB.
**Cost:** one field of the manifest. Beyond the bound, a replay lists the keys of lost deletes for a review instead of deleting them.
