- name: dead_partition_is_verified_without_a_request
  file: meta/leader.go
  text: 'l.TickTableVerification()'
  replacement: ''
  package: testing/incident
  test: TestKeysReportedAsSafeAreReadableAfterTheApproval
- name: verifier_reads_the_tables
  file: storage/scrub/verifier.go
  text: 'pending: slices.Clone(manifest.Files), '
  replacement: ''
  package: testing/incident
  test: TestKeysReportedAsSafeAreReadableAfterTheApproval
- name: unverified_report_calls_no_key_safe
  file: operator/triage/keys.go
  text: 'if loss.HasUnverifiedTables() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestUnverifiedReportCallsNoKeySafeAndCanBeApproved
- name: early_approval_calls_no_key_safe
  file: meta/diagnosis/surveyor.go
  text: 'if isVerifyingApprovedCopy(found) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestUnverifiedReportCallsNoKeySafeAndCanBeApproved
- name: scrub_covers_dead_partitions
  file: node/scrub.go
  text: 'n.mayServeTables(r)'
  replacement: 'r.GetRole() != model.RoleNone'
  package: testing/incident
  test: TestScrubNamesTheLostBlocksOfADeadPartition
- name: new_server_rechecks_lost_blocks
  file: node/heartbeat.go
  text: 'n.env.Tables.RecheckLostBlocks(record.Partition, r.GetManifest())'
  replacement: ''
  package: testing/incident
  test: TestBlockThatALoneSurvivorLacksIsReadableOnceASecondCopyReturns
- name: report_omits_replaced_tables
  file: meta/recovery/loss.go
  text: 'listTableSources(decision.Survivors)'
  replacement: 'decision.Survivors'
  package: testing/incident
  test: TestReportOmitsTheBlocksOfTablesThatTheApprovalReplaces
- name: ambiguous_key_line_is_refused
  file: operator/triage/key_file.go
  text: 'ambiguity != "" && f.Format != FormatText'
  replacement: 'false'
  package: operator/triage
  test: TestKeyFileWithoutAFormatRefusesOtherFormats
- name: metadata_keeps_summarized_deletions
  file: meta/state/state.go
  text: 'partition.keepEarlierDeletions(record)'
  replacement: ''
  package: testing/incident
  test: TestCopyBehindASummaryOfDeletionsServesEveryIntactKey
- name: flush_awaits_fetched_deletions
  file: node/approval/applier.go
  text: ' || a.deletions.IsFetching()'
  replacement: ''
  package: testing/incident
  test: TestCopyBehindASummaryOfDeletionsServesEveryIntactKey
- name: report_covers_a_summary_of_deletions
  file: meta/report/damage.go
  text: '!mayLackDeletions(record, decision)'
  replacement: 'true'
  package: testing/incident
  test: TestCopyBehindASummaryOfDeletionsAnswersNothingWrong
- name: archived_tables_are_unverified
  file: meta/recovery/tables.go
  text: 'decision.NeedsArchive()'
  replacement: 'false'
  package: testing/incident
  test: TestReportIsUnverifiedIfTheArchiveSuppliesData
- name: approved_restore_is_unverified
  file: meta/diagnosis/table_verification.go
  text: 'found.Decision.NeedsArchive() || '
  replacement: ''
  package: testing/incident
  test: TestNoKeyIsSafeUntilAnApprovedRestoreHasReadItsTables
