- name: archive_answer_ends_with_its_server
  file: meta/planner/2_decide_archive_age.go
  text: 'p.serverRun != 0 && '
  replacement: 'false && '
  package: testing/incident
  test: TestArchiveAnswerOfAServedPartitionEndsWithItsServer
- name: approval_awaits_a_current_archive_answer
  file: meta/planner/2_decide_archive_age.go
  text: 'receivedAt+minAnswerLifetime'
  replacement: 'receivedAt+answer.lifetime'
  package: testing/incident
  test: TestApprovalAwaitsANewArchiveAnswerAfterAnIsolatedPrimary
