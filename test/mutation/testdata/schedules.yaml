# Guards whose absence a family of random schedules must detect. Each has a scripted test in another row.
- name: schedules_compaction_keeps_readable_keys
  file: storage/table/merge.go
  text: 'slices.Concat(layers, m.listLayersBelowGaps())'
  replacement: 'layers'
  package: testing/sim
  test: TestCompactionSchedules
- name: schedules_unregistered_run_appends_nothing
  file: node/stop.go
  text: 'state.current.Registered && '
  replacement: ''
  package: testing/sim
  test: TestRestoreSchedules
- name: schedules_lease_of_copied_primary
  file: meta/planner/5_open_leases.go
  text: 'return AddDrift(lease.FormerRenewedAt, view.Definition.Settings.Lease)'
  replacement: 'return 0'
  package: testing/sim
  test: TestDuplicateSchedules
