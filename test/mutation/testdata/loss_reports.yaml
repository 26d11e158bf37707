- name: lowered_limit_binds_at_once
  file: node/replica/writes.go
  text: '<= r.getDecreeLimit()'
  replacement: '<= r.record.DecreeLimit'
  package: testing/incident
  test: TestPrimaryRespectsALowerLimitBeforeItIsConfirmed
- name: lowered_limit_needs_its_revision
  file: meta/state/state.go
  text: 'c.Revision == record.Revision.Index'
  replacement: 'c.Limit < record.DecreeLimit'
  package: testing/incident
  test: TestRequestForALowerLimitExpiresWithItsRevision
- name: limits_are_pipelined
  file: meta/reconfiguration/limit.go
  text: 'if state.GetLimitCount() > 0 {'
  replacement: 'if false {'
  package: testing/incident
  test: TestBurstWaitsForOneMetadataCommit
- name: decision_from_disks_keeps_discarded_writes
  file: meta/planner/3_seal.go
  text: 'next.FailoversSince = 0; !decision.IsFromDisks &&'
  replacement: 'next.FailoversSince = 0;'
  package: testing/incident
  test: TestOnlyADecisionFromDisksQuarantinesWritesInFlight
- name: lost_entry_binds_intact_copies
  file: node/replica/lost_entries.go
  text: 'if !r.isApprovedAsLost(&log.entries[index]) {'
  replacement: 'if !log.isDamaged(log.entries[index].Decree) {'
  package: testing/incident
  test: TestCopyThatReturnsWithAnApprovedEntryQuarantinesIt
- name: lost_entry_binds_donations
  file: node/replica/storage.go
  text: 'if r.isApprovedAsLost(entry) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestDonorThatMissedTheApprovalDoesNotReviveTheEntry
- name: token_covers_lost_entries
  file: meta/recovery/loss.go
  text: 'fmt.Fprintln(hash, decrees)'
  replacement: 'fmt.Fprintln(hash, decrees.First)'
  package: meta/recovery
  test: TestReportHasOnlyTheEntriesThatNoSurvivorHasIntact
- name: renewal_ends_a_silence
  file: meta/liveness/lease.go
  text: 't.endSilence(session)'
  replacement: ''
  package: testing/incident
  test: TestTimeWindowCoversAWriteSetThatIsOnlyCutOff
- name: silence_alone_ends_no_time_window
  file: meta/diagnosis/loss_end.go
  text: 'loss.ToTime = provenAt'
  replacement: 'loss.ToTime = min(provenAt, s.Driver.GetWallTime())'
  package: testing/incident
  test: TestTimeWindowCoversAWriteSetThatIsOnlyCutOff
- name: erased_deletes_are_bounded
  file: storage/table/manifest.go
  text: 'max(result.ErasedBelow, c.erasedThrough+1)'
  replacement: '1'
  package: testing/incident
  test: TestTablesShowWhetherAKeyMayHaveBeenDeleted
- name: purged_item_stays_deleted
  file: node/quarantine.go
  text: ' && !state.isPurged(name)'
  replacement: ''
  package: testing/incident
  test: TestPurgedItemFreesItsTablesAndDoesNotReturnFromTheLog
- name: replay_skips_possibly_void_entries
  file: operator/replay/entries.go
  text: '!entry.isCommitted && entry.Ballot != entry.loss.Ballot'
  replacement: 'false'
  package: operator/replay
  test: TestEachLostEntryHasOneOutcome
- name: replay_of_a_contradiction_starts_at_its_first_decree
  file: operator/replay/send.go
  text: 'write.since = min(write.since, loss.FirstDecree-1)'
  replacement: ''
  package: operator/replay
  test: TestContradictionYieldsToEveryWriteSinceItsFirstDecree
- name: replay_asks_every_contradiction
  file: operator/replay/send.go
  text: 'loss.HasReceipt(write.order.Ballot, write.order.Decree)'
  replacement: '(loss == write.loss)'
  package: operator/replay
  test: TestContradictionYieldsToLaterWritesUnderAnEarlierApproval
- name: replay_infers_no_delete_from_a_lost_block
  file: operator/replay/checkpoint.go
  text: 'api.ContainsKey(c.omitted, key)'
  replacement: 'false'
  package: operator/replay
  test: TestCheckpointSuppliesItsSetsAndNamesItsErasedDeletes
- name: missing_report_is_detected
  file: meta/report/missing_reports.go
  text: 'missing.LastDecree == 0 && !missing.HasBlocks'
  replacement: '!missing.HasBlocks'
  package: meta/report
  test: TestRecordBoundsTheApprovalsThatItsHistoryLacks
- name: missing_report_puts_keys_at_risk
  file: operator/triage/keys.go
  text: 'l.missing != nil &&'
  replacement: 'false &&'
  package: operator/triage
  test: TestMissingReportsPutEarlierWritesAtRisk
- name: missing_report_fails_the_replay
  file: operator/replay/replay.go
  text: 'cmp.Or(r.replayWrites(ctx), ErrMissingReport)'
  replacement: 'cmp.Or(r.replayWrites(ctx), nil)'
  package: operator/replay
  test: TestItemOfAMissingReportFailsTheReplay
- name: lost_entry_has_no_receipt
  file: node/receipts/receipts.go
  text: 'entry.Kind == model.EntryLost'
  replacement: 'false'
  package: testing/incident
  test: TestRetryOfALostEntryEndsUnknown
- name: checkpoint_with_a_lost_entry_is_void
  file: node/replica/clip.go
  text: 'if r.record.HasLostWrite(r.log.manifest) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestCheckpointWithALostEntryIsQuarantined
- name: conditional_set_awaits_a_deletion
  file: node/deletion/set.go
  text: ' && !request.Options.ReadsKey()'
  replacement: ''
  package: node/replica
  test: TestApprovalOfClusterVersion1IsNotUndone
- name: purge_keeps_the_keys_of_an_approved_block
  file: operator/replay/replay.go
  text: 'r.reportBlocks(r.listApprovedBlocks())'
  replacement: 'r.reportBlocks(nil)'
  package: operator/replay
  test: TestItemThatMayHaveKeysOfAnApprovedBlockNeedsAReview
- name: purge_keeps_a_write_that_a_replay_blocks
  file: operator/replay/send.go
  text: ' || hasLostValue'
  replacement: ' || false && hasLostValue'
  package: operator/replay
  test: TestWriteThatAnEarlierReplayBlocksNeedsAReview
- name: assembly_keeps_old_seals
  file: meta/state/compact.go
  text: 'partition.Record.Sealed &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestNewSealPrunesNoSealThatItsDecisionNeeds
- name: unexamined_partition_puts_keys_at_risk
  file: operator/triage/keys.go
  text: 'if l.isUnexamined {'
  replacement: 'if false {'
  package: operator/triage
  test: TestKeysOfAPartitionWithAnUnresponsiveServerAreAtRisk
- name: approval_is_repeated_during_an_archive_read
  file: operator/admin/client_recovery.go
  text: '|| !time.Now().Before(deadline) {'
  replacement: '|| !deadline.IsZero() {'
  package: operator/admin
  test: TestApprovalIsRepeatedOnlyWhileAnArchiveReadIsOverdue
