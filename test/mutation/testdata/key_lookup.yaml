- name: key_lookup_covers_a_restore
  file: meta/report/events.go
  text: '!restored.Time.Before(query.Since)'
  replacement: 'false'
  package: testing/incident
  test: TestKeyLookupMatchesWritesThatARestoreOmits
- name: purge_keeps_a_damaged_partition
  file: operator/cli/quarantine_purge.go
  text: 'listed.Damaged || '
  replacement: ''
  package: operator/cli
  test: TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport
- name: purge_keeps_a_dead_partition
  file: operator/cli/quarantine_purge.go
  text: ' || listed.State == "dead"'
  replacement: ''
  package: operator/cli
  test: TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport
- name: purge_keeps_a_diagnosed_partition
  file: operator/cli/quarantine_purge.go
  text: 'return listed.ID == id })'
  replacement: 'return listed.ID == id && listed.Loss != nil })'
  package: operator/cli
  test: TestPurgeKeepsPartitionThatHasJustOpened
- name: unread_file_makes_a_diagnosis_incomplete
  file: meta/diagnosis/surveyor.go
  text: 'if reply.HasUnreadFiles {'
  replacement: 'if false {'
  package: testing/incident
  test: TestDiagnosisAfterARestartHidesNoLostBlock
- name: diagnosis_asks_a_server_that_has_yet_to_report
  file: meta/diagnosis/surveyor.go
  text: 'surveyed = s.addUnreportedPartitions(slices.Concat(listed, checked))'
  replacement: ''
  package: testing/incident
  test: TestDiagnosisAfterARestartHidesNoLostBlock
- name: restore_drops_later_block_approvals
  file: meta/state/archived_record.go
  text: 'listRestoredApprovals(archived, end)'
  replacement: 'archived.AcceptedBlocks'
  package: testing/incident
  test: TestRestoreIgnoresALaterBlockApproval
- name: missing_report_compares_blocks
  file: meta/report/missing_reports.go
  text: 'block.IsIn(reportedBlocks)'
  replacement: 'len(record.AcceptedBlocks) <= len(reportedBlocks)'
  package: meta/report
  test: TestRecordBoundsTheApprovalsThatItsHistoryLacks
- name: silent_server_gives_no_report_of_decrees
  file: meta/diagnosis/surveyor.go
  text: 's.findSilentServer(found); server != nil'
  replacement: 's.findSilentServer(found); false'
  package: testing/incident
  test: TestSurveyWithoutAnAnswerOfTheServerHasNoLossReport
