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
