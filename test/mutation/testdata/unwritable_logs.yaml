- name: unstored_run_is_continued
  file: meta/state/generations.go
  text: 'node.UnchangedDisk = unchangedDisk'
  replacement: '_ = unchangedDisk'
  package: testing/incident
  test: TestUnstoredRunsServeReadsAndKeepTheirGeneration
- name: unstored_run_needs_the_whole_log
  file: meta/state/generations.go
  text: ', MinEnd: request.LastRunEnd}'
  replacement: '}'
  package: testing/incident
  test: TestShorterImageContinuesNoUnstoredRun
- name: unstored_run_writes_no_record
  file: node/unstored_run.go
  text: 'n.log.Suspend()'
  replacement: ''
  package: testing/incident
  test: TestImageFromBeforeAnUnstoredRunIsNoWitnessOfItsWrites
- name: overwritten_segment_is_found
  file: node/files.go
  text: 'logErr == nil && n.hasLostFrames()'
  replacement: 'false'
  package: testing/incident
  test: TestSegmentThatIsOverwrittenInPlaceIsRewritten
- name: rebuild_keeps_the_end_of_an_unchanged_log
  file: node/tasks.go
  text: 'identity.LastRunEnd'
  replacement: '0'
  package: testing/incident
  test: TestMetadataRebuildKeepsAnUnstoredRun
- name: overwritten_checked_data_is_found
  file: storage/wal/verify.go
  text: 'checkedEnd != 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestInterruptedOverwriteOfASegmentIsRewritten
- name: finished_read_ends_a_stall
  file: node/files.go
  text: 'state.hasFinishedRead.Swap(false)'
  replacement: 'false'
  package: node
  test: TestSlowDiskWithManyLogFilesIsNotStalled
- name: interrupted_frame_check_resumes
  file: storage/wal/verify.go
  text: 'files[index+1:]'
  replacement: 'files[index:index]'
  package: node
  test: TestSlowDiskWithManyLogFilesIsNotStalled
- name: overwritten_last_data_is_found
  file: storage/wal/verify.go
  text: 'checkSectors(dataEnd-1, dataEnd)'
  replacement: 'nil'
  package: testing/incident
  test: TestLogThatIsOverwrittenAfterItsCheckIsRewritten
- name: overwritten_catalog_is_found
  file: storage/wal/restore.go
  text: ' || l.isCatalogOverwritten()'
  replacement: ''
  package: testing/incident
  test: TestLogThatIsOverwrittenAfterItsCheckIsRewritten
- name: full_log_completes_an_assembly
  file: node/replica/assembly.go
  text: ' && !r.env.IsLogOutOfSpace()'
  replacement: ''
  package: testing/incident
  test: TestFullLogsServeReadsAfterAPowerCutWithoutTheReserve
- name: full_log_frees_its_side_file
  file: storage/wal/reclaim.go
  text: 'return cut, l.isSideFileOutdated()'
  replacement: 'return cut, false'
  package: storage/wal
  test: TestSideFileOfFlushedRecordsIsReclaimedOnAFullDisk
- name: full_log_stores_its_quarantine_item
  file: node/files.go
  text: 'n.quarantine.lacksSpace &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestQuarantineItemDoesNotKeepADiskFull
- name: read_only_run_needs_the_end_of_an_unchanged_log
  file: meta/state/generations.go
  text: 'minLogEnd = continued.MinEnd'
  replacement: ''
  package: testing/incident
  test: TestReadOnlyRunLetsNoShorterLogContinueAnUnstoredRun
