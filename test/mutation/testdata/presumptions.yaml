- name: presumption_feeds_no_answer
  file: meta/bootstrap/readiness.go
  text: 'case b.nodes.HasPresumedNodes():'
  replacement: 'case false:'
  package: testing/incident
  test: TestLeaderCrashChangesNoAnswerAndNoRecord
- name: presumption_changes_no_record
  file: meta/planner/serving.go
  text: 'slices.ContainsFunc(record.Copies, p.isPresumed)'
  replacement: 'false'
  package: testing/incident
  test: TestNewLeaderKeepsADecommissionedWitnessBesideUnheardMembers
- name: drain_marks_a_silent_run
  file: meta/maintenance/drain.go
  text: 'stored.Address.Run != 0 && !h.nodes.IsDraining'
  replacement: 'session.IsLive() && !h.nodes.IsDraining'
  package: testing/incident
  test: TestDrainOfASilentNodeLastsUntilItsRestart
