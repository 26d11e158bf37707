- name: incomplete_version_refuses_a_node
  file: model/version.go
  text: 'if version > s.GetCompleteVersion() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestNodeIsRefusedWithBothValuesNamed
- name: incomplete_version_is_not_finalized
  file: meta/upgrade.go
  text: 'model.Software(process.Software).GetCompleteVersion()'
  replacement: 'process.Max'
  package: testing/incident
  test: TestFinalizeWaitsForAProgramThatLacksFieldsOfTheVersion
