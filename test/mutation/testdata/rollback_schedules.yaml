# Guards of a restored metadata service and of its rebuild.
- name: rebuild_asks_later_connections
  file: meta/session.go
  text: 'l.dumps != nil && connection.ID >'
  replacement: 'false && connection.ID >'
  package: testing/incident
  test: TestLeaderCrashChangesNoAnswerAndNoRecord
- name: resent_rebuild_gets_its_result
  file: meta/restore_metadata.go
  text: ' && request.WasHalted'
  replacement: ' && false'
  package: testing/incident
  test: TestLeaderCrashChangesNoAnswerAndNoRecord
