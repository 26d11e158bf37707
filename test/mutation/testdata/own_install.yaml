- name: flush_awaits_the_primarys_own_install
  file: node/checkpoint/scheduler.go
  text: 'case s.installer.IsApplying(s.installDecree):'
  replacement: 'case false:'
  package: testing/incident
  test: TestTableMissingOnBothLiveCopiesStopsNoFlush
