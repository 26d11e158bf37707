- name: missed_seal_outlasts_its_pruning
  file: meta/planner/5_open.go
  text: 'metastate.RecordMissedSeal(next)'
  replacement: ''
  package: testing/incident
  test: TestLateCompleteCopyStopsThePartition
- name: missed_seal_contradicts_only_later_entries
  file: model/seal.go
  text: ' && position.Decree > s.Decree'
  replacement: ''
  package: testing/incident
  test: TestLateStaleCopyStopsNothing
- name: run_end_follows_read_only_runs
  file: meta/state/mark_holders.go
  text: 'marked.ReadOnlyRun = request.Address.Run'
  replacement: ''
  package: testing/incident
  test: TestLogThatIsShortAfterAReadOnlyRunMissesItsMark
- name: unknown_mark_is_asked_again
  file: meta/markholders/evidence.go
  text: 'query.answeredBy == t.getRun(query.holder.Node)'
  replacement: 'true'
  package: testing/incident
  test: TestHolderIsAskedAgainAfterAReadOnlyRun
