- name: approval_notes_that_earlier_blocks_have_reports
  file: meta/reconfiguration/executor.go
  text: 'e.NoteReportedBlocks(next, change.Event)'
  replacement: ''
  package: testing/incident
  test: TestSummarizedApprovalOfARestoredTableIsNoMissingReport
- name: note_from_before_a_rebuild_proves_no_report
  file: meta/report/missing_reports.go
  text: ' && approval.Ballot >= completeSince'
  replacement: ''
  package: meta/report
  test: TestSummarizedApprovalIsNoMissingReport
