- name: drain_covers_each_node_of_a_host
  file: meta/maintenance/drain.go
  text: 'for _, name := range names {'
  replacement: 'for _, name := range names[:1] {'
  package: testing/incident
  test: TestHostIsATargetOfStopChecksAndDrains
