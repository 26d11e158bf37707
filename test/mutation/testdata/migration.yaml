- name: no_assignment_before_the_migration
  file: meta/session.go
  text: '!l.hasSupportedDefinition()'
  replacement: 'l.state.Definition == nil'
  package: testing/incident
  test: TestLeaderMigratesTheMetadataBeforeAnyAssignment
- name: no_registration_before_the_migration
  file: meta/registration.go
  text: '!l.hasSupportedDefinition()'
  replacement: 'l.state.Definition == nil'
  package: testing/incident
  test: TestLeaderMigratesTheMetadataBeforeAnyAssignment
