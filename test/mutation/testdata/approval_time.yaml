- name: approval_time_is_corrected
  file: meta/planner/3_seal.go
  text: 'p.GetCorrectedWallTime()'
  replacement: 'p.Clock.GetWallTime()'
  package: testing/incident
  test: TestApprovalOfALeaderWithAFastClockCoversNoLaterWrite
- name: seal_time_is_corrected_before_the_clocks_agree
  file: meta/cluster_time.go
  text: 'state.isOutvoted(own)'
  replacement: 'false'
  package: testing/incident
  test: TestFirstSealOfALeaderIgnoresItsWrongClock
