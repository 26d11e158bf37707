- name: replay_withholds_a_write_of_another_history
  file: operator/replay/send.go
  text: 'write.order.Ballot < best.Ballot'
  replacement: 'false'
  package: operator/replay
  test: TestWriteThatTheBestCopyHasSealedOffIsNotReplayed
- name: replay_withholds_writes_of_conflicting_order
  file: operator/replay/order.go
  text: 'if hasConflictingOrder(writes) {'
  replacement: 'if false {'
  package: operator/replay
  test: TestWriteAboveTheReportSupersedesNoCheckpointOfAHigherBallot
- name: purge_checks_the_partitions_after_its_comparisons
  file: operator/cli/quarantine_purge.go
  text: 'append(partitions, unrecovered...)'
  replacement: 'append(partitions, unrecovered[:0]...)'
  package: operator/cli
  test: TestPurgeKeepsPartitionThatDiesDuringTheComparison
