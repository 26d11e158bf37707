- name: no_assignment_before_the_migration
  file: meta/registration/heartbeat.go
  text: '!r.HasSupportedDefinition()'
  replacement: 'r.State.Definition == nil'
  package: testing/incident
  test: TestLeaderMigratesTheMetadataBeforeAnyAssignment
- name: no_registration_before_the_migration
  file: meta/registration/registrar.go
  text: '!r.HasSupportedDefinition()'
  replacement: 'r.State.Definition == nil'
  package: testing/incident
  test: TestLeaderMigratesTheMetadataBeforeAnyAssignment
