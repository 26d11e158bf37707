# Guards of the seal by the rule marked_decree.
- name: marked_decree_needs_an_empty_range
  file: meta/recovery/mark_bound.go
  text: 'bound <= d.Point.Decree && '
  replacement: ''
  package: testing/incident
  test: TestWriteThatOnlyMarksNameStillNeedsAnApproval
- name: marked_decree_needs_intact_entries
  file: meta/recovery/mark_bound.go
  text: 'len(loss.Entries)+len(loss.Blocks) == 0'
  replacement: 'len(loss.Blocks) == 0'
  package: meta/recovery
  test: TestMarksProveOnlyAnEmptyRangeFromIndependentHolders
- name: marked_decree_needs_two_holders
  file: meta/recovery/mark_bound.go
  text: 'first.Run != second.Run && '
  replacement: ''
  package: testing/incident
  test: TestSealByMarksNeedsMoreThanOneUninterruptedHolder
- name: marked_decree_needs_independent_holders
  file: meta/recovery/mark_bound.go
  text: 'first.IsUninterrupted && second.IsUninterrupted'
  replacement: 'first.IsUninterrupted'
  package: meta/recovery
  test: TestMarksProveOnlyAnEmptyRangeFromIndependentHolders
- name: marked_decree_awaits_every_live_holder
  file: meta/markproof/prover.go
  text: ' || len(found.SilentHolders) > 0'
  replacement: ''
  package: testing/incident
  test: TestSealByMarksAwaitsEveryLiveHolder
- name: marked_decree_needs_fenced_holders
  file: meta/diagnosis/mark_survey.go
  text: 's.addMarksToSurvey(fenced, true,'
  replacement: 's.addMarksToSurvey(fenced, false,'
  package: testing/incident
  test: TestSealByMarksNeedsTheAnswersToAFence
- name: marked_decree_respects_manual_recovery
  file: meta/markproof/prover.go
  text: 'p.GetDefinition().Recovery != config.RecoveryManual'
  replacement: 'p.GetDefinition().Recovery != config.RecoveryManual+"x"'
  package: testing/incident
  test: TestManualRecoveryHasNoSealByMarks
