- name: commit_is_reported
  file: node/replica/primary.go
  text: 'r.env.ScheduleCommitReport(r)'
  replacement: ''
  package: testing/incident
  test: TestReportedCommitExposesRestoredWitnesses
- name: commit_is_reported_to_a_new_leader
  file: node/heartbeat.go
  text: 'n.repeatCommitReports()'
  replacement: ''
  package: testing/incident
  test: TestReportedCommitExposesRestoredWitnesses
- name: reported_commit_is_saved_at_a_failure
  file: meta/observer.go
  text: 'l.partitions.SaveReportedCommits(session)'
  replacement: ''
  package: testing/incident
  test: TestReportedCommitExposesRestoredWitnesses
- name: reported_commit_ends_with_its_ballot
  file: meta/planner/progress.go
  text: 'stored.Record.Sealed || stored.Record.Ballot != p.Reported.Ballot'
  replacement: 'stored.Record.Sealed'
  package: testing/incident
  test: TestApprovalGivesUpAReportedCommit
- name: last_commit_is_logged
  file: node/replica/storage.go
  text: 'r.committed > r.loggedCommitted &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestLoggedCommitOfTheLastWriteStopsThePartition
