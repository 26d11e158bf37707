- name: unheard_upgrade_withdraws_proofs
  file: meta/restore_returned_disk.go
  text: '!l.reportUnheardUpgrade(session, dump)'
  replacement: 'false'
  package: testing/incident
  test: TestReturnedDiskWithAnUnheardUpgradeStopsTheProvenPartitions
- name: unheard_upgrade_is_found_after_finalize
  file: meta/upgrade.go
  text: 'next.UpgradeTermOffset = l.state.TermOffset'
  replacement: ''
  package: testing/incident
  test: TestNewLeaderCompletesTheReportsOfAnUnheardUpgrade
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
- name: approval_waits_for_deferred_registration
  file: meta/recover.go
  text: 'l.checkDeferredRegistrations() != nil'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalIsRefusedWhileADiskWithAnUnheardUpgradeCannotRegister
- name: no_deferred_registration_without_a_proof
  file: meta/restore_unheard_upgrade.go
  text: '!l.needsUpgradeReport(session.node, dump)'
  replacement: 'false'
  package: testing/incident
  test: TestDisksWithAnUnheardUpgradeDonateIfNoPartitionIsProven
