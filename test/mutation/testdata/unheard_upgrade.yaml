- name: returned_disk_reports_earlier_proofs
  file: meta/restore_returned_disk.go
  text: '!l.reportEarlierProofs(exposed, dump)'
  replacement: 'false'
  package: testing/incident
  test: TestReportCoversAnImageThatAnEarlierRebuildHeard
- name: rebuild_reports_earlier_proofs
  file: meta/restore_earlier_proofs.go
  text: 'addFullReport(partition.Record, node, state, wallTime)'
  replacement: ''
  package: testing/incident
  test: TestReportCoversAnImageThatAnEarlierRebuildHeard
