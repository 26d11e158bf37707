- name: log_catalog_lists_missing_file
  file: storage/wal/inventory.go
  text: 'v.addFault("%s is missing", name.getPath())'
  replacement: ''
  package: storage/wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_catalog_of_another_log
  file: storage/wal/inventory.go
  text: 'expected.ID != 0 && stored.id != expected.ID'
  replacement: 'false'
  package: storage/wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_catalog_is_not_older
  file: storage/wal/inventory.go
  text: 'err == nil && file.hasID'
  replacement: 'err == nil && file.hasID && false'
  package: storage/wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_segment_is_not_older
  file: storage/wal/replay.go
  text: 'r.checkSegmentEnds()'
  replacement: ''
  package: storage/wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_reaches_known_end
  file: storage/wal/replay.go
  text: 'r.checkEnd(undecided)'
  replacement: ''
  package: storage/wal
  test: TestIncident45OlderVersionOfAFileIsHarmlessOrRefused
- name: log_sector_has_own_id
  file: storage/wal/sector.go
  text: 'id == 0 || r.id == 0 || id == r.id'
  replacement: 'true'
  package: storage/wal
  test: TestIncident45ChangedFileIsHarmlessOrRefusedByName
- name: log_file_has_its_size
  file: storage/wal/verify.go
  text: 'size < expected'
  replacement: 'size < 0'
  package: storage/wal
  test: TestTruncatedNewestSegmentIsRefused
- name: log_loss_is_refused
  file: storage/wal/loss.go
  text: 'r.Loss = &LossError{Causes: r.faults}'
  replacement: ''
  package: storage/wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_accepted_loss_is_remembered
  file: storage/wal/loss.go
  text: 'r.skipLostRecords(r.next)'
  replacement: 'r.reportLoss()'
  package: storage/wal
  test: TestIncident45DeletedNewestSegmentsAreRefused
- name: log_keeps_unrelated_numbers
  file: storage/wal/log.go
  text: 'slices.Contains(l.takenNumbers, l.lastFileNumber)'
  replacement: 'false'
  package: storage/wal
  test: TestIncident45UnrelatedFilesAreIgnoredAndKept
- name: log_tail_is_read_from_device
  file: storage/wal/open.go
  text: 'file.ReadDeviceAt'
  replacement: 'file.ReadAt'
  package: storage/wal
  test: TestIncident38ReplayedFrameOfAFailedSyncIsDurable
- name: log_failed_step_is_written_again
  file: storage/wal/commit.go
  text: 'if err := l.writeStep(step); err != nil {'
  replacement: "if l.failed.segment != nil {\n\t\t\treturn l.completeStep(step), nil\n\t\t}\n\t\tif err := l.writeStep(step); err != nil {"
  package: storage/wal
  test: TestIncident41LogContinuesAfterASyncWithoutSpace
- name: log_scrub_reads_device
  file: storage/wal/verify.go
  text: 'v.reader.readSectors(file.ReadDeviceAt,'
  replacement: 'v.reader.readSectors(file.ReadAt,'
  package: storage/wal
  test: TestIncident39VerifyReadsTheDevice
- name: log_outlasts_exhaustion
  file: storage/wal/space.go
  text: 'isErrno && '
  replacement: 'isErrno && vfs.IsFull(err) && '
  package: storage/wal
  test: TestIncident43LogContinuesAfterDescriptorsRunOut
- name: table_scrub_reads_device
  file: storage/table/verify.go
  text: 'readsDevice: true'
  replacement: 'readsDevice: false'
  package: storage/scrub
  test: TestIncident39ScrubReadsTheDevice
- name: table_resumed_fetch_reads_device
  file: storage/table/verifier.go
  text: 'v.readInBackground(buffer, offset)'
  replacement: 'v.file.ReadAt(buffer, offset)'
  package: storage/transfer
  test: TestIncident38And41FetchAfterAFailedSyncIsDurable
- name: table_with_lost_writes_is_verified
  file: storage/table/blocks.go
  text: 'h.entry.hasLostWrites.Load()'
  replacement: 'false'
  package: storage/transfer
  test: TestIncident38And41FetchAfterAFailedSyncIsDurable
- name: table_sync_without_space_is_not_permanent
  file: storage/table/disk.go
  text: '!errors.Is(err, syscall.EIO)'
  replacement: 'errors.Is(err, syscall.EINVAL)'
  package: storage/transfer
  test: TestIncident41BuildSucceedsAfterASyncWithoutSpace
- name: table_descriptor_budget
  file: storage/table/handle.go
  text: 'if !isWithinBudget {'
  replacement: 'if !isWithinBudget && false {'
  package: storage/transfer
  test: TestIncident43OpenTablesStayWithinTheirBudget
- name: table_local_error_is_reported
  file: storage/transfer/local_files.go
  text: 'state.failure = err'
  replacement: ''
  package: storage/transfer
  test: TestIncident43And51LocalErrorIsNeitherDamageNorSuccess
- name: table_scrub_opens_file_anew
  file: storage/table/verify.go
  text: 's.closeCleanHandle(key)'
  replacement: ''
  package: storage/transfer
  test: TestIncident45ChangedTableIsRepairedOrFoundAgain
