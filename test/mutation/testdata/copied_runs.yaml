- name: mark_of_another_address
  file: server/mark.go
  text: 'slices.Contains(m.foreignRuns, run)'
  replacement: 'slices.Contains(m.foreignRuns, 0)'
  package: server
  test: TestMarkCountsOnlyAtTheAddressOfItsRun
- name: unfenced_primary_in_version_2
  file: meta/planner/3_seal.go
  text: 'next.LeaseHolders = append(slices.Clip(next.LeaseHolders), unfenced)'
  replacement: ''
  package: testing/incident
  test: TestCopysFenceEndsNoRoleBeforeClusterVersion3
