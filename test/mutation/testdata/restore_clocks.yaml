- name: restore_notices_a_step_after_its_time
  file: storage/archive/timeline.go
  text: 't[next:].findStepAfterStart(maxTime, stated)'
  replacement: 'nil'
  package: testing/incident
  test: TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks
- name: restore_notices_a_step_before_its_time
  file: storage/archive/timeline.go
  text: 'stated); isBehind {'
  replacement: 'stated); isBehind && false {'
  package: testing/incident
  test: TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks
- name: complete_time_is_not_the_highest
  file: storage/archive/index.go
  text: 'stated.time <= last.time+clockTolerance'
  replacement: 'true'
  package: testing/incident
  test: TestBatchUnderClocksThatWereAheadCompletesNoLaterTime
- name: restore_asks_about_a_future_cluster_time
  file: operator/archives/clocks.go
  text: 'c.Present != 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired
- name: silence_is_dated_again_by_agreed_clocks
  file: meta/liveness/isolation.go
  text: 'isClockAgreed && state.uncheckedAt != 0'
  replacement: 'false'
  package: testing/incident
  test: TestSlowClockOfOneLeaderEndsNoLossWindow
- name: members_bound_the_time_without_nodes
  file: meta/clustertime/wall_time.go
  text: 'return max(latest, int64(k.Driver.Now()+upper))'
  replacement: 'return min(latest, int64(k.Driver.Now()+upper))'
  package: testing/incident
  test: TestSlowClockOfOneLeaderEndsNoLossWindow
- name: reversed_loss_window_bounds_nothing
  file: meta/diagnosis/loss_end.go
  text: 'loss.FromTime > loss.ToTime+maxClockSkew'
  replacement: 'false'
  package: testing/incident
  test: TestLossWindowIgnoresTheTimeOfAWriteUnderClocksThatWereAhead
- name: since_keeps_a_misdated_approval
  file: meta/report/event_order.go
  text: 'event.Time >= highest-maxEventSkew &&'
  replacement: ''
  package: testing/incident
  test: TestApprovalUnderClocksThatAreBehindIsListedSinceItsWrites
