- name: excess_of_the_backlog_goes_to_files
  file: node/archiver/backlog.go
  text: 'a.spool.AddItems(excess, 2*a.getBufferLimit())'
  replacement: '_ = excess'
  package: testing/incident
  test: TestLongOutageOfTheStoreLeavesNoGap
- name: sync_awaits_the_spool
  file: node/archiver/sync.go
  text: ' || a.spool.HasAwaitedItem()'
  replacement: ''
  package: testing/incident
  test: TestSyncAwaitsTheSpool
- name: spool_yields_its_space
  file: node/backlog/spool.go
  text: 'spareSize < 0 && len(s.files) > 0 && !s.isRemoving'
  replacement: 'false'
  package: testing/incident
  test: TestSpoolYieldsItsSpaceAndLeavesAReportedGap
- name: flush_awaits_no_slow_repair
  file: storage/engine/build.go
  text: 'hasOptionalInputs: len(p.flushInputs) > 0'
  replacement: 'hasOptionalInputs: false'
  package: testing/incident
  test: TestFlushThatFindsABadBlockAwaitsNoArchive
- name: finished_job_examines_few_streams
  file: node/archiver/jobs.go
  text: 'min(first+maxExaminedStreamCount, len(streams))'
  replacement: 'len(streams)'
  package: node/archiver
  test: TestFinishedJobsOfferTheirSlotsToFewStreamsInTurn
- name: spool_writes_in_steps
  file: node/backlog/spool.go
  text: 'data, spoolStepSize)'
  replacement: 'data, len(data))'
  package: node/backlog
  test: TestLargeSpoolFileIsWrittenAndReadInSteps
