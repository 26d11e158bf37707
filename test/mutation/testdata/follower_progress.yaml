- name: read_check_is_no_progress_of_entries
  file: node/replica/primary.go
  text: ' && follower.prepared >= r.prepared {'
  replacement: ' {'
  package: testing/incident
  test: TestReadsDoNotHideABackupThatLacksEntries
- name: duplicate_donation_slows_the_requests
  file: node/replica/assembly.go
  text: 'isDuplicate || !assembly.isAsking(from)'
  replacement: '!assembly.isAsking(from)'
  package: testing/incident
  test: TestAssemblyOnASlowLinkRequestsFewDuplicates
- name: slow_sync_outlasts_the_windows
  file: meta/detector/delay.go
  text: 'd.now < d.nodes[node].delays.slowSyncExpiry'
  replacement: 'false'
  package: meta/detector
  test: TestSlowSyncStaysRecentWithoutFurtherSamples
