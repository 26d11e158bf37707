- name: read_check_is_no_progress_of_entries
  file: node/replica/primary.go
  text: ' && follower.prepared >= r.prepared {'
  replacement: ' {'
  package: testing/incident
  test: TestReadsDoNotHideABackupThatLacksEntries
