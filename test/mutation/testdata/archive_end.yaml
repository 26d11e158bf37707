- name: restore_compares_time_with_archive_end
  file: operator/archives/restore.go
  text: 'maxTime > completeAt'
  replacement: 'false'
  package: testing/incident
  test: TestRestoreReportsATimeBeyondTheEndOfTheArchive
- name: batch_cursor_reveals_missing_segment
  file: operator/archives/survey.go
  text: ' || index.HasMissingEnd()'
  replacement: ''
  package: testing/incident
  test: TestVerifyAndRestoreReportAMissingLastSegment
- name: removed_record_leaves_tombstone
  file: storage/archive/verify.go
  text: '; isRecord {'
  replacement: '; isRecord && false {'
  package: testing/incident
  test: TestRemovedRecordRevivesNoAbandonedWrite
- name: archive_ignores_void_checkpoint
  file: storage/archive/listing.go
  text: 'l.record.HasLostWrite(manifest)'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveSyncReplacesAVoidCheckpoint
- name: store_bounds_running_reads
  file: storage/archive/objectstore/queue.go
  text: 'NewWeighted(maxRunningReadSize)'
  replacement: 'NewWeighted(1 << 40)'
  package: storage/archive/objectstore
  test: TestConcurrentReadsFinishOnASlowLink
- name: clean_stop_uploads_last_batches
  file: node/stop.go
  text: 'n.uploadLastBatches()'
  replacement: ''
  package: testing/incident
  test: TestCleanStopArchivesEveryAcknowledgedWrite
- name: directory_store_takes_repeated_eio_for_damage
  file: storage/archive/objectstore/directory.go
  text: '&syscall.Statfs_t{}) == nil'
  replacement: '&syscall.Statfs_t{}) == nil && false'
  package: storage/archive/objectstore
  test: TestRepeatedEIOOfAReachableDirectoryIsDamage
- name: sealed_end_needs_the_archived_position
  file: storage/archive/batch_order.go
  text: 'last.sealedEnds[sealed].Position == index.GetEnd().Position'
  replacement: 'sealed >= 0'
  package: testing/incident
  test: TestSealedDeadPartitionShowsAGapOnlyIfTheArchiveMayLackAWrite
