- name: filter_segment_checksum
  file: storage/table/filter_read.go
  text: 'if !isSegmentValid(&h.descriptor,'
  replacement: 'if false && !isSegmentValid(&h.descriptor,'
  package: storage/table
  test: TestDamagedFilterNeverHidesAKey
- name: scan_page_is_bounded
  file: storage/table/scan.go
  text: 'it.readCount-len(page.Keys)-ownedCount >= maxSkippedRecordCount'
  replacement: 'false'
  package: storage/table
  test: TestPageOfDeletedKeysReadsABoundedPartOfTheTables
- name: step_keeps_newer_runs
  file: storage/table/full_merge.go
  text: 'return c.full.remaining[:c.full.countStepInputs()], c.Output'
  replacement: 'return c.inputs, slices.Concat(c.GetUnfinishedMerge().merged, c.GetUnfinishedMerge().remaining)'
  package: storage/table
  test: TestEveryStepOfAFullMergeLeavesAValidManifest
- name: step_refuses_a_gap
  file: storage/table/full_merge.go
  text: 'return gap.Depth > start'
  replacement: 'return false'
  package: storage/table
  test: TestStepDoesNotApplyAcrossAGap
- name: protection_of_absent_copy
  file: node/checkpoint/pins.go
  text: 'isAbsent := holder.Role == model.RoleNone &&'
  replacement: 'isAbsent := false &&'
  package: testing/incident
  test: TestReturningCopyMovesOnlyMissedBytesWhenAMergeWasDue
- name: protection_of_fetching_copy
  file: node/checkpoint/pins.go
  text: 'return garbageSize >= liveSize+maxFetchGarbageSize'
  replacement: 'return true'
  package: testing/incident
  test: TestIncident71CopyFinishesUnderOverwrites
- name: protection_abandons_merge
  file: node/checkpoint/compaction.go
  text: 'case s.replacesPinnedFile(manifest):'
  replacement: 'case false:'
  package: testing/incident
  test: TestMergeInFlightIsAbandonedWhenACopyLeaves
- name: protection_is_bounded
  file: node/checkpoint/pins.go
  text: 'if s.isExcessive(known) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestProtectionOfAnAbsentCopyIsBounded
- name: merge_reserves_space
  file: storage/engine/space.go
  text: 'if size == 0 {'
  replacement: 'if true {'
  package: testing/incident
  test: TestMergeWaitsForSpace
- name: replaced_data_is_stored
  file: node/replica/storage.go
  text: 'Replaced: r.getReplacedManifest(),'
  replacement: ''
  package: testing/incident
  test: TestAssemblerSalvagesAfterThePartitionHasOpened
- name: replaced_tables_are_kept
  file: node/replica/tables.go
  text: ', r.getReplacedManifest())'
  replacement: ')'
  package: testing/incident
  test: TestAssemblerSalvagesAfterThePartitionHasOpened
- name: replaced_entries_reach_side_file
  file: node/replica/replaced.go
  text: 'r.captureLog(r.replaced.entryLog, cut)'
  replacement: 'r.captureLog(r.replaced.entryLog, 0)'
  package: testing/incident
  test: TestAssemblerSalvagesAfterThePartitionHasOpened
- name: replaced_data_is_quarantined
  file: node/replica/replaced.go
  text: 'r.maybeQuarantineReplacedData(&replaced.entryLog, r.log.manifest, replaced.getLast().Decree)'
  replacement: ''
  package: testing/incident
  test: TestAssemblerQuarantinesAfterThePartitionHasOpened
- name: each_fetch_has_its_own_file_limit
  file: storage/transfer/fetch.go
  text: '!slices.ContainsFunc(f.waiters, (*fetch).canStartFile)'
  replacement: 'p.runningFetchCount >= maxRunningFetchCount'
  package: storage/transfer
  test: TestFetchOfDeletedFilesBlocksNoOtherFetch
- name: steps_span_a_split_run
  file: storage/table/full_merge.go
  text: 'if file.SmallestKey > last.LargestKey {'
  replacement: 'if oldest[len(oldest)-1].ID.Part == 0 {'
  package: storage/table
  test: TestFirstStepOfAFullMergeReplacesOneFileOfASplitRun
- name: many_runs_end_no_absent_pin
  file: node/checkpoint/pins.go
  text: 'case known.phase == pinFetching && table.CountRuns'
  replacement: 'case table.CountRuns'
  package: testing/incident
  test: TestReturningCopyMovesOnlyMissedBytesAfterManyFailovers
- name: many_runs_narrow_an_absent_pin
  file: node/checkpoint/pins.go
  text: 'table.ListOldestRuns(known.manifest, keptRunCount)'
  replacement: 'known.manifest.Files'
  package: testing/incident
  test: TestReturningCopyMovesOnlyMissedBytesAfterManyFailovers
- name: page_omits_the_size_of_records_ahead
  file: storage/table/iterator.go
  text: 'it.readCount, top.uncountedSize = true, it.readCount+1, len(top.key)+len(top.value)'
  replacement: 'it.readCount, it.readSize = true, it.readCount+1, it.readSize+len(top.key)+len(top.value)'
  package: storage/table
  test: TestLargeValueAheadDoesNotShortenAPage
