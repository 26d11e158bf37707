- name: flush_awaits_the_primarys_own_install
  file: node/replica/checkpoint.go
  text: 'case r.isApplyingOwnInstall():'
  replacement: 'case false:'
  package: testing/incident
  test: TestTableMissingOnBothLiveCopiesStopsNoFlush
