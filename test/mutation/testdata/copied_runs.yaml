- name: mark_of_another_address
  file: server/mark.go
  text: 'slices.Contains(m.foreignRuns, run)'
  replacement: 'slices.Contains(m.foreignRuns, 0)'
  package: server
  test: TestMarkCountsOnlyAtTheAddressOfItsRun
