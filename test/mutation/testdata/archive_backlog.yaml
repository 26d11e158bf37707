- name: replay_restores_the_backlog
  file: node/archive_backlog.go
  text: 'p.backlog.ReplayCheckpoint(r.Replica, state.Manifest)'
  replacement: ''
  package: testing/incident
  test: TestSomeCopyKeepsEachEntryUntilTheStoreHasIt
- name: side_file_keeps_the_backlog
  file: node/log.go
  text: 'captures = append(captures, n.captureBacklog())'
  replacement: ''
  package: testing/incident
  test: TestSomeCopyKeepsEachEntryUntilTheStoreHasIt
- name: cursor_confirms_nothing_before_its_start
  file: node/backlog/backlog.go
  text: ' || comparePositions(kept.After, cursor.Start) < 0'
  replacement: ''
  package: testing/incident
  test: TestSomeCopyKeepsEachEntryUntilTheStoreHasIt
- name: backlog_removals_are_logged
  file: node/archive.go
  text: 'n.logBacklogRemovals()'
  replacement: ''
  package: testing/incident
  test: TestArchivedEntriesAreNotUploadedAgainAfterARestart
- name: sync_waits_for_the_backlog
  file: node/archiver/sync.go
  text: 'a.backlog.AwaitItems()'
  replacement: ''
  package: testing/incident
  test: TestArchiveSyncWaitsForEntriesThatOnlyABackupHas
- name: backlog_limit_omits_archived_entries
  file: node/backlog/backlog.go
  text: 'i.Size -= int64('
  replacement: '_ = int64('
  package: node/backlog
  test: TestArchivedEntriesDoNotCountTowardTheSizeLimit
