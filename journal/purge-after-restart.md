# A purge after a restart deleted the last values of a lost block

- **Found by** an independent test of the operator's tools. After a clean restart, `quarantine purge` deleted the last values of 8 `DAMAGED` keys.
- **Cause.** A replica stores its damaged files, not its lost blocks. Until it has read them again, the diagnosis has no loss report and counts as complete.
- **Fix (300).** The purge also keeps the items of a partition that is damaged or dead. The damaged flag comes from the stored list of files.
- **Test.** `TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport`. On real processes the 8 values now stay.
- **Cost.** One more request, and `--force` for such a partition.
- **Open (301).** In the same window `diagnose` and `diagnose --keys` exit with 0 (`TestDiagnoseOfDamagedPartitionWithoutLossReport`). No fix has
  been tried. The evidence would have to say that a file is still unread.
