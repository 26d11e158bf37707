# After a restart, a lost block had no report

- **Found by** an independent test of the operator's tools. After a clean restart, `quarantine purge` deleted the last values of 8 `DAMAGED` keys (300).
  In the same window `diagnose` and `diagnose --keys` exited with 0 (301).
- **Causes.** A replica stores its damaged files, not its lost blocks. Until it had read them again, its evidence had no lost block and counted as
  complete. And a diagnosis asked only about the serving partitions that a heartbeat had reported as damaged, which a new primary does up to one
  heartbeat interval after it gets its role.
- **Fix.** A node's answer to a diagnosis says that a file is still unread, and the leader lists that node as unresponsive. Before cluster version 3 the node
  does not answer, to the same effect. A diagnosis also asks about each partition whose server has sent no heartbeat under the present record. The purge
  keeps the items of a partition that is damaged, dead or in the diagnosis.
- **Not a cause.** The damaged flag is only in the leader's memory, but a new leader answers no report before it has heard each node, and a node's first
  message is a heartbeat with every flag. `TestDiagnosisOfANewLeaderHidesNoLostBlock` passes without the fix.
- **Tests.** `TestDiagnosisAfterARestartHidesNoLostBlock`, `TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport`, `TestPurgeKeepsPartitionThatHasJustOpened`.
  The first replaces an expected failure that used a fake leader, and so could not see a fix in the real one.
- **Cost.** One field in a message. A diagnosis also asks about the partitions whose record has just changed. A purge needs one more request, and `--force` for
  a damaged or dead partition.
