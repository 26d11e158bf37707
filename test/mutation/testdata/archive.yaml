- name: archive_only_committed_entries
  file: node/replica/released.go
  text: 'min(r.committed, r.log.getIntactEnd())'
  replacement: 'r.log.getIntactEnd()'
  package: testing/incident
  test: TestUncommittedEntryIsNeverArchived
- name: archive_clipped_by_seals
  file: storage/archive/listing.go
  text: 'clipEnd(l.clipRecord, whole.after, whole.last)'
  replacement: 'whole.last, true'
  package: testing/incident
  test: TestAbandonedHistoryNeverReturnsFromTheArchive
- name: archive_lone_reader_stores_its_seals
  file: node/archiver/stream.go
  text: '!r.GetRole().IsServer()'
  replacement: 'r.GetRole() != model.RolePrimary'
  package: testing/incident
  test: TestApprovalReachesTheArchiveWithOrWithoutAServer
- name: archive_without_tables_is_not_empty
  file: storage/archive/history.go
  text: ' && b.records[len(b.records)-1].key.Start == 0'
  replacement: ''
  package: testing/incident
  test: TestExistingClusterIsGivenAnArchive
- name: archive_backup_keeps_released_entries
  file: node/archiver/backlog.go
  text: 'cursor.Stored = s.cursor'
  replacement: 'cursor.Stored = s.replica.GetCommitted()'
  package: testing/incident
  test: TestSomeCopyKeepsEachEntryUntilTheStoreHasIt
- name: archive_base_has_expired
  file: storage/archive/garbage.go
  text: 'h.readExpiredManifest(checkpoint, cutoff)'
  replacement: 'h.readExpiredManifest(checkpoint, 1<<62)'
  package: testing/incident
  test: TestExpiredCheckpointStaysWhileARetainedWriteNeedsIt
- name: archive_keeps_tables_of_retained_checkpoints
  file: storage/archive/garbage.go
  text: 'keepTables(manifest)'
  replacement: '_ = manifest'
  package: testing/incident
  test: TestGarbageCollectionKeepsEveryRetainedPosition
- name: archive_base_is_verified
  file: storage/archive/garbage.go
  text: 'err = h.archive.verifyTable(h.partition, &file)'
  replacement: ''
  package: testing/incident
  test: TestCorruptCheckpointReplacesNoOlderObject
- name: archive_cutoff_needs_both_clocks
  file: node/archiver/garbage.go
  text: 'min(a.env.GetWallTime(), a.sweeps.estimateStoreTime(a.env.Now()))'
  replacement: 'a.env.GetWallTime()'
  package: testing/incident
  test: TestWallClockJumpExpiresNothingInTheArchive
- name: archive_batch_stays_until_covered
  file: storage/archive/sweep.go
  text: 'return end.Decree > expired, err'
  replacement: 'return end.Decree < expired, err'
  package: testing/incident
  test: TestBatchesStayUntilASegmentHasTheirEntries
- name: archive_verify_checks_table_blocks
  file: storage/table/remote_blocks.go
  text: 'computeDigest(partition, file.ID, block, data) != expected'
  replacement: 'expected == (model.Digest{})'
  package: testing/incident
  test: TestVerifyFindsEachCorruptObjectAndASyncReplacesIt
- name: archive_errors_omit_credentials
  file: storage/archive/objectstore/s3.go
  text: '"[redacted]"'
  replacement: 'secret'
  package: storage/archive/objectstore
  test: TestErrorsOmitCredentials
- name: restore_checks_fenced_copies
  file: meta/restore/archive.go
  text: 'case getLastDecree(&evidence) <= a.getRestoredPosition(evidence.Partition).Decree:'
  replacement: 'case ballotLead > 0 || getLastDecree(&evidence) == 0:'
  package: testing/incident
  test: TestRestoreRefusesAClusterWithAWrite
- name: restore_keeps_the_cluster_time
  file: meta/restore/archive.go
  text: 'max(a.proposals.Next.Time, request.ClusterTime)'
  replacement: 'a.proposals.Next.Time'
  package: testing/incident
  test: TestRestoreKeepsExpiriesAndTheClusterTime
- name: restore_raises_the_ballots
  file: meta/restore/archive.go
  text: 'start.HeardBallot = max('
  replacement: '_ = max('
  package: testing/incident
  test: TestRestoreFillsANewClusterToTheLatestPointOrToATime
- name: archive_reuses_no_table_without_a_checkpoint
  file: storage/archive/audit.go
  text: 'earlier[key] == 0'
  replacement: 'earlier != nil'
  package: testing/incident
  test: TestCorruptTableOfACorruptCheckpointIsNotReused
- name: audit_reads_the_record
  file: storage/archive/audit.go
  text: 'return false, ignoreDamage(err)'
  replacement: 'return true, ignoreDamage(err)'
  package: testing/incident
  test: TestSyncReplacesACorruptRecord
