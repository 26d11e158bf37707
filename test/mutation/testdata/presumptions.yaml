- name: presumption_feeds_no_answer
  file: meta/operations.go
  text: 'case l.hasPresumedNodes():'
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
  file: meta/drain.go
  text: 'stored.Address.Run != 0 && !l.isDraining'
  replacement: 'session.isLive() && !l.isDraining'
  package: testing/incident
  test: TestDrainOfASilentNodeLastsUntilItsRestart
