- name: checkpoint_after_a_damaged_entry_is_replayed
  file: api/quarantine.go
  text: 'i.CheckpointDecree <= loss.BestCopy.Decree'
  replacement: 'false'
  package: operator/replay
  test: TestCheckpointThatEndsAfterTheReportSuppliesADamagedEntry
- name: purge_compares_unreported_writes
  file: operator/replay/redundancy.go
  text: 'response.Verdict != wire.VerdictHolds'
  replacement: 'response != nil'
  package: operator/replay
  test: TestCommittedWriteOutsideTheReportsIsComparedWithThePartition
- name: missing_report_compares_entries
  file: meta/report/missing_reports.go
  text: 'findLastUnreportedEntry(record, sealApprovals)'
  replacement: '0'
  package: meta/report
  test: TestStoredApprovalHidesNoMissingReport
- name: missing_report_bounds_erased_approvals
  file: meta/report/missing_reports.go
  text: 'rebuildBallot != 0'
  replacement: 'false'
  package: meta/report
  test: TestStoredApprovalHidesNoMissingReport
- name: silent_server_keeps_its_lost_blocks
  file: meta/partitions/availability.go
  text: 't.nodes.GetSession(server.Node).GetHeardAt() < expiresAt-t.GetDefinition().Settings.Lease/2'
  replacement: 'false'
  package: testing/incident
  test: TestSilenceOfAServerEndsNoReportOfALostBlock
- name: incomplete_evidence_puts_keys_at_risk
  file: operator/triage/keys.go
  text: 'if slices.ContainsFunc(diagnosed.Survivors,'
  replacement: 'if false && slices.ContainsFunc(diagnosed.Survivors,'
  package: operator/triage
  test: TestKeysOfADiagnosedPartitionWithIncompleteEvidenceAreAtRisk
- name: replay_and_purge_need_the_report
  file: operator/cli/quarantine_replay.go
  text: 'options.MissingReports = history.MissingReports'
  replacement: 'options.MissingReports = nil'
  package: operator/cli
  test: TestReplayAndPurgeAreRefusedWithoutTheReportOfAnApproval
