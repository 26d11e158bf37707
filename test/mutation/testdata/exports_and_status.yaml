- name: replay_applies_only_recorded_deletes
  file: operator/replay/checkpoint.go
  text: 'result.isUncertain = !hasRecord'
  replacement: 'result.isUncertain = false'
  package: operator/replay
  test: TestCheckpointOfAnotherHistoryDeletesNoKey
- name: replay_orders_the_writes_of_each_key
  file: operator/replay/order.go
  text: 'return r.compareAge(b, a)'
  replacement: 'return 0'
  package: operator/replay
  test: TestEachKeyGetsItsNewestWriteOrAReview
- name: replay_withholds_writes_of_unknown_order
  file: operator/replay/order.go
  text: 'older.since = true'
  replacement: 'older.since = false'
  package: operator/replay
  test: TestEntryOfAnEarlierApprovalIsOrderedByKeyAgainstACheckpoint
- name: merge_keeps_a_decree_bound
  file: storage/table/iterator.go
  text: 's.boundDecree(s.layer.file)'
  replacement: ''
  package: storage/table
  test: TestMergesKeepTheDecreeBoundOfARecordOfFormat1
- name: flush_keeps_deletes_for_an_absent_copy
  file: node/checkpoint/flush.go
  text: 's.setDeleteRetention(&request)'
  replacement: ''
  package: testing/incident
  test: TestQuarantineExportsAFlushedDelete
- name: export_names_unreadable_values
  file: node/export.go
  text: 'len(damaged) > 0'
  replacement: 'len(damaged) < 0'
  package: operator/cli
  test: TestInspectExportFailsOnAnUnreadableValue
- name: export_refuses_two_clusters
  file: operator/cli/inspect_export.go
  text: 'len(paths) == 1'
  replacement: 'true'
  package: operator/cli
  test: TestInspectExportRefusesDirectoriesOfTwoClusters
- name: export_waits_for_a_slow_node
  file: meta/tasks/quarantine.go
  text: 'len(silent) > 0'
  replacement: 'false'
  package: testing/incident
  test: TestQuarantineOfASlowDiskIsPolledUntilItIsRead
- name: replay_compares_the_expiry
  file: operator/replay/send.go
  text: '} else if write.ExpiresAt != 0 {'
  replacement: '} else if false {'
  package: operator/replay
  test: TestLostExpiryIsNotPresentInAKeyWithTheSameValue
- name: block_loss_excuses_no_later_write
  file: tools/history/loss.go
  text: 'return !isLater && '
  replacement: 'return (isLater || true) && '
  package: tools/history
  test: TestLostBlockExcusesNoLaterWrite
- name: empty_service_is_an_alarm
  file: meta/status/conditions.go
  text: ' || errors.Is(err, leadership.ErrNotBootstrapped)'
  replacement: ''
  package: testing/incident
  test: TestEmptyMetadataServiceIsACriticalAlarm
- name: split_network_is_an_alarm
  file: meta/liveness/impairment.go
  text: 'len(links) == 0'
  replacement: 'len(links) >= 0'
  package: testing/incident
  test: TestEvenSplitOfTheNodesIsACriticalAlarm
- name: expired_certificate_prevents_a_stop
  file: meta/members/monitor.go
  text: 'check.ExpiredCertificates = false,'
  replacement: 'check.ExpiredCertificates = check.OK,'
  package: testing/incident
  test: TestNodeWithAnExpiredCertificateIsNotSafeToStop
- name: dry_run_needs_a_live_node
  file: operator/cli/recover_dry_run.go
  text: 'node.Alive && '
  replacement: ''
  package: operator/cli
  test: TestDryRunRecoversNoEmptyPartitionWithoutALiveNode
- name: purge_needs_a_complete_diagnosis
  file: operator/cli/quarantine_purge.go
  text: '!diagnosis.IsComplete()'
  replacement: 'false'
  package: operator/cli
  test: TestPurgeNeedsACompleteDiagnosis
- name: kept_deletes_are_bounded
  file: node/checkpoint/delete_retention.go
  text: 'request.Base.KeptDeleteSize + '
  replacement: ''
  package: testing/incident
  test: TestDeletesForAnAbsentCopyAreBoundedAcrossPrimaries
- name: kept_deletes_yield_to_a_backup
  file: node/checkpoint/delete_retention.go
  text: 's.getSpace() == mergequeue.SpaceSufficient'
  replacement: '!s.env.Tables.IsSpaceLow(request.Base)'
  package: testing/incident
  test: TestDeletesAreNotKeptWhileABackupLacksSpace
- name: offline_export_names_erased_deletes
  file: node/export.go
  text: 'e.noteErasedDeletes(manifest, &entries)'
  replacement: ''
  package: testing/incident
  test: TestOfflineExportFailsOnceAMergeHasErasedADelete
