# Two logs from earlier in their runs seal below acknowledged writes (open)

**Found by** an independent test of the log. After a power cut, two nodes got back earlier copies of `log/`, and 100 of 200 writes read nil.

**Cause.** After a power cut, only the log shows where a run ended.

**Fix.** None is possible without a second synchronous write for each commit. The two disks and the metadata equal those of a power cut at
the moment of the copy, after which two witnesses must recover. Remote marks are that second write, and help if a holder is up. Storing the
identity periodically would cover only what the saved committed point covers, which is all but the last 5 s.

**Tests.** `TestUndetectableRestoreServesOnlyUntilACompleteCopyReturns` marks the wrong read as expected, and requires the partition to stop
when the complete copy returns. `TestUndetectableRestoreOfOnlyTheLastWriteQuarantinesIt` shows the limit below.

**The stop has a limit.** A log learns of a commit with the next entry. If only the last batch is lost, the returning copy equals one that
had prepared writes in flight, as after most power cuts. Stopping on those would stop ordinary recoveries, so they go to quarantine and the
partition serves on. Logging each commit by itself would narrow that window at the price of more syncs, and not close it. The first
reproduction writes its 100 keys in one batch, and still loses them. With one more write before the power cut, the partition stops.

**Cost.** None.
