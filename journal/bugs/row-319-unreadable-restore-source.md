# The errors of a restore's source are ignored (row 319)

**Found by** a review of the limits of rows 313 and 315, and shown in the simulation. A restored cluster had yet to upload its tables, and its source failed.
A dead partition's report offered an empty restart without a warning, and an approval deleted a block that the source held.

**Cause.** The source may be deleted after `archive sync`, so a cluster with its own archive dropped the source's errors, even before that sync.

**Fix.** If one archive has no position, the other's error is reported. An error of the source during the last salvage or repair ends the approval.

**Tests.** `TestReportWarnsOfAnUnreadableRestoreSource`, `TestApprovalEndsIfTheRestoreSourceFails`.

**Cost.** If the source's bucket is gone, the operator must append `-noarchive` to the token for a restored block.

**Not changed.** The report of a directory that no live node has mounted ([row 315](row-315-archive-that-no-node-has-mounted.md)) can still be approved.
No node can tell that from an empty archive, and the documented rule for an unread store applies: the report says so, and covers the loss.
