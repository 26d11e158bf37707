- name: replay_reads_items_above_the_report
  file: operator/replay/entries.go
  text: ' || loss.IsOpen()'
  replacement: ' || false'
  package: operator/replay
  test: TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites
- name: replay_above_the_report_yields_to_later_writes
  file: operator/replay/send.go
  text: 'write.since = min(write.since, max(loss.LastDecree, loss.BestCopy.Decree))'
  replacement: ''
  package: operator/replay
  test: TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites
