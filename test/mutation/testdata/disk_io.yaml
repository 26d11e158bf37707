- name: log_catalog_lists_missing_file
  file: wal/inventory.go
  text: 'v.addFault("%s is missing", name.getPath())'
  replacement: ''
  package: wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_catalog_of_another_log
  file: wal/inventory.go
  text: 'expected.ID != 0 && stored.id != expected.ID'
  replacement: 'false'
  package: wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_catalog_is_not_older
  file: wal/inventory.go
  text: 'err == nil && file.hasID'
  replacement: 'err == nil && file.hasID && false'
  package: wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_segment_is_not_older
  file: wal/replay.go
  text: 'r.checkSegmentEnds()'
  replacement: ''
  package: wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_reaches_known_end
  file: wal/replay.go
  text: 'r.checkEnd(minLastLSN)'
  replacement: ''
  package: wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_sector_has_own_id
  file: wal/sector.go
  text: 'id == 0 || r.id == 0 || id == r.id'
  replacement: 'true'
  package: wal
  test: TestIncident45ChangedFileIsHarmlessOrRefusedByName
- name: log_file_has_its_size
  file: wal/verify.go
  text: 'size < expected'
  replacement: 'size < 0'
  package: wal
  test: TestTruncatedNewestSegmentIsRefused
- name: log_loss_is_refused
  file: wal/open.go
  text: 'replayed.Loss != nil && !options.AcceptLoss'
  replacement: 'false'
  package: wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_accepted_loss_is_remembered
  file: wal/loss.go
  text: 'r.skipLostRecords(r.next)'
  replacement: 'r.reportLoss()'
  package: wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_keeps_unrelated_numbers
  file: wal/log.go
  text: 'slices.Contains(l.takenNumbers, l.lastFileNumber)'
  replacement: 'false'
  package: wal
  test: TestIncident45UnrelatedFilesAreIgnoredAndKept
- name: log_tail_is_read_from_device
  file: wal/open.go
  text: 'file.ReadDeviceAt'
  replacement: 'file.ReadAt'
  package: wal
  test: TestIncident38ReplayedFrameOfAFailedSyncIsDurable
- name: log_failed_step_is_written_again
  file: wal/commit.go
  text: 'if err := l.writeStep(step); err != nil {'
  replacement: "if l.failed.segment != nil {\n\t\t\treturn l.completeStep(step), nil\n\t\t}\n\t\tif err := l.writeStep(step); err != nil {"
  package: wal
  test: TestIncident41LogContinuesAfterASyncWithoutSpace
- name: log_scrub_reads_device
  file: wal/verify.go
  text: 'file.ReadDeviceAt, 0,'
  replacement: 'file.ReadAt, 0,'
  package: wal
  test: TestIncident39VerifyReadsTheDevice
- name: log_outlasts_exhaustion
  file: wal/space.go
  text: 'isErrno && '
  replacement: 'isErrno && vfs.IsFull(err) && '
  package: wal
  test: TestIncident43LogContinuesAfterDescriptorsRunOut
- name: table_scrub_reads_device
  file: table/verify.go
  text: 'readsDevice: true'
  replacement: 'readsDevice: false'
  package: transfer
  test: TestIncident39ScrubReadsTheDevice
- name: table_resumed_fetch_reads_device
  file: table/verifier.go
  text: 'read = v.file.ReadDeviceAt'
  replacement: ''
  package: transfer
  test: TestIncident38And41FetchAfterAFailedSyncIsDurable
- name: table_with_lost_writes_is_verified
  file: table/blocks.go
  text: 'h.entry.hasLostWrites.Load()'
  replacement: 'false'
  package: transfer
  test: TestIncident38And41FetchAfterAFailedSyncIsDurable
- name: table_sync_without_space_is_not_permanent
  file: table/disk.go
  text: '!errors.Is(err, syscall.EIO)'
  replacement: 'errors.Is(err, syscall.EINVAL)'
  package: transfer
  test: TestIncident41BuildSucceedsAfterASyncWithoutSpace
- name: table_descriptor_budget
  file: table/handle.go
  text: 'if !isWithinBudget {'
  replacement: 'if !isWithinBudget && false {'
  package: transfer
  test: TestIncident43OpenTablesStayWithinTheirBudget
- name: table_local_error_is_reported
  file: transfer/local_files.go
  text: 'state.failure = err'
  replacement: ''
  package: transfer
  test: TestIncident43And51LocalErrorIsNeitherDamageNorSuccess
- name: table_scrub_opens_file_anew
  file: table/verify.go
  text: 's.closeCleanHandle(key)'
  replacement: ''
  package: transfer
  test: TestIncident45ChangedTableIsRepairedOrFoundAgain
