# After a second rebuild, the report for an image omitted every lost write (row 481)

**Found by** an independent test of the fix for row 215, on real processes. The bug is older than that fix.

**Symptom.** As in row 185, partitions served from images, and reused the decrees of the lost writes. A second rebuild followed. When the gone node exposed
the images, all 20 lost receipts were outside the reports.

**Cause.** The report started after the image's committed point, which the second rebuild had replaced with the present one. A partition that the second rebuild
left unproven got only the ordinary report, which starts there too.

**Fix.** A rebuild that lacks a node skips terms, so a record's ballots show that it continued under a rebuild that the exposing disk has not seen. Unless it
continued by an approval, it gets a contradiction from decree 1. That applies to a returned disk, an unheard upgrade, and images that the second rebuild finds itself.
In all six of the tester's cases the reports then held every lost receipt. [Row 482](row-482-second-rebuild-without-the-images.md) remains.

**Tests.** Seven of the eight variants of `TestReportCoversAnImageThatAnEarlierRebuildHeard` failed without the fix. `TestApprovalAfterAnEarlierRebuildCoversItsImages` bounds it.

**Cost.** The report also puts the writes between the rebuilds at risk, although they are kept. An unproven partition needs two approvals, and serves only after the second.
