- name: replay_yields_to_writes_after_the_approval
  file: operator/replay/checkpoint.go
  text: 'r.limitSince(result)'
  replacement: ''
  package: operator/replay
  test: TestCheckpointOfADiscardedBranchYieldsToWritesAfterTheApproval
- name: replay_withholds_a_write_below_a_lost_block
  file: operator/replay/order.go
  text: 'if r.mayHideLaterWrite(checkpoints, newest) {'
  replacement: 'if false {'
  package: operator/replay
  test: TestEachIntactLostWriteHasOneOutcome
- name: replay_reports_a_block_that_no_item_replaces
  file: operator/replay/lost_blocks.go
  text: 'c.lastUnlogged <= donor.CheckpointDecree &&'
  replacement: ''
  package: operator/replay
  test: TestEachIntactLostWriteHasOneOutcome
- name: replay_lists_a_transaction_in_a_lost_block
  file: operator/replay/sources.go
  text: 'if api.ContainsKey(c.omitted, key) {'
  replacement: 'if false {'
  package: operator/replay
  test: TestTransactionInALostBlockIsSentFromAnotherItemOrListed
- name: replay_lists_a_lost_replay_of_an_older_write
  file: operator/replay/send.go
  text: 'skipped != nil {'
  replacement: 'skipped != nil && false {'
  package: operator/replay
  test: TestLostReplayOfAnOlderWriteSupersedesNoNewerOne
- name: replay_takes_no_resend_for_a_later_write
  file: operator/replay/resends.go
  text: 'slices.ContainsFunc(evidence.LaterWrites, r.includesResend)'
  replacement: 'slices.ContainsFunc(evidence.LaterWrites[:0], r.includesResend)'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: purge_keeps_the_alarm_of_a_further_item
  file: node/quarantine_purge.go
  text: 'delete(isEmptied, quarantine.GetPartition(name))'
  replacement: ''
  package: testing/incident
  test: TestAlarmOfLostWritesLastsUntilTheirLastItemIsPurged
- name: returned_entry_raises_an_alarm
  file: node/replica/lost_entries.go
  text: 'count > 0 {'
  replacement: 'count < 0 {'
  package: testing/incident
  test: TestAlarmOfLostWritesLastsUntilTheirLastItemIsPurged
- name: summary_covers_no_block_from_before_a_rebuild
  file: meta/report/missing_reports.go
  text: 'block.File.Ballot < completeSince'
  replacement: 'false'
  package: meta/report
  test: TestSummarizedApprovalIsNoMissingReport
- name: replay_of_a_stale_copy_is_recorded
  file: operator/replay/send.go
  text: '|| r.mayLackLaterWrites(write)'
  replacement: ''
  package: ../test/process
  test: TestReplayOfAStaleCopyBlocksNoLaterLostWrite
- name: replay_lists_the_delete_of_a_replayed_element
  file: kv/replay.go
  text: 'record.Decree >= incarnation &&'
  replacement: 'false &&'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_omits_no_delete_of_its_own_append
  file: kv/replay.go
  text: '(key.isWritten ||'
  replacement: '(false ||'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_adds_nothing_after_a_resent_assignment
  file: operator/replay/transaction.go
  text: 'r.withholdUndoneIncrements(transactions)'
  replacement: ''
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: resend_settles_no_withheld_copy
  file: operator/replay/transaction_send.go
  text: 'part.withheld.NeedsReview() &&'
  replacement: 'false &&'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: entry_after_a_gap_settles_no_copy
  file: kv/replay.go
  text: 'hadGap && r.IsCopy'
  replacement: 'hadGap && false'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
