- name: replay_reads_items_above_the_report
  file: operator/replay/entries.go
  text: ' || loss.OwnBallots != nil'
  replacement: ' || false'
  package: testing/incident
  test: TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites
- name: replay_above_the_report_yields_to_later_writes
  file: operator/replay/send.go
  text: 'write.loss.OwnBallots != nil'
  replacement: 'false'
  package: testing/incident
  test: TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites
