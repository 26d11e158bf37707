- name: check_requires_final_reads
  file: operator/cli/check.go
  text: 'RequiresFinalReads: hasCluster'
  replacement: 'RequiresFinalReads: false'
  package: operator/cli
  test: TestIncident66CheckFailsIfTheClusterCannotBeRead
- name: quarantine_requires_every_node
  file: operator/cli/quarantine.go
  text: 'if len(list.Unreachable) > 0 {'
  replacement: 'if false {'
  package: operator/cli
  test: TestIncident66QuarantineFailsWithAnUnreachableNode
- name: finalize_requires_command_version
  file: operator/cli/upgrade.go
  text: 'if result.ClusterVersion < model.MaxClusterVersion {'
  replacement: 'if false {'
  package: operator/cli
  test: TestIncident66FinalizeFailsBelowTheVersionOfTheCommand
- name: diagnosis_requires_evidence
  file: api/diagnosis.go
  text: ' && len(d.Unresponsive) == 0'
  replacement: ''
  package: operator/cli
  test: TestIncident66DiagnosisWithoutEvidenceIsNoSuccess
- name: approval_waits_for_deletion
  file: meta/lossapproval/recover.go
  text: 'a.checkApprovedBlocks(first, result, done)'
  replacement: 'done(result, nil)'
  package: testing/incident
  test: TestIncident66ApprovalIsPendingUntilItsKeysAreAbsent
- name: checkpoint_requires_every_primary
  file: meta/tasks/poller.go
  text: 'unflushedCount > 0 {'
  replacement: 'false {'
  package: testing/incident
  test: TestIncident66CheckpointNamesPartitionsThatItCannotFlush
- name: check_finds_a_value_that_is_lost_twice
  file: tools/history/lost_values.go
  text: 'lossCount > l.countReportsFrom(write.Receipt.Decree)'
  replacement: 'lossCount > len(l)'
  package: tools/history
  test: TestOneLossReportLosesAValueOnlyOnce
- name: check_finds_a_lost_write_that_returns
  file: tools/history/lost_values.go
  text: 'returnCount > replayCount'
  replacement: 'returnCount > replayCount+1'
  package: tools/history
  test: TestOnlyAReplayBringsALostWriteBack
