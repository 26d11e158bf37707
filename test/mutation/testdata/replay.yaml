- name: replay_keeps_replaced_entries
  file: node/replica/storage.go
  text: ' && state.Replaced == nil'
  replacement: ''
  package: node
  test: TestQueuedReplayEqualsTheReplayOfEveryRecord
- name: replay_discards_nothing_for_an_older_state
  file: node/replica/storage.go
  text: 'lsn >= r.stateLSN && '
  replacement: ''
  package: node
  test: TestQueuedReplayEqualsTheReplayOfEveryRecord
- name: replay_keeps_entries_for_the_archive
  file: node/replay.go
  text: ' && !keepsBacklog'
  replacement: ''
  package: testing/incident
  test: TestSomeCopyKeepsEachEntryUntilTheStoreHasIt
- name: replay_keeps_entries_for_the_feed
  file: node/replay.go
  text: ' && !p.feed.isStarted'
  replacement: ''
  package: testing/incident
  test: TestStoppedConsumerResumesWithoutAGap
