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
- name: cluster_time_ignores_a_jump
  file: meta/clustertime/clock.go
  text: 'c.jump = measureJump(c.offset, c.jump, lower, upper)'
  replacement: 'c.jump = 0'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningClusterDeletesNothing
- name: new_leader_inherits_a_jump
  file: meta/clustertime/keeper.go
  text: 'k.findContinuedOffset()'
  replacement: 'nil'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningClusterDeletesNothing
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
- name: ignored_jump_is_marked_in_the_archive
  file: node/archiver/clock_jumps.go
  text: 'err = a.archive.PutClockJump(due[index])'
  replacement: 'err = nil'
  package: testing/incident
  test: TestRestoreAsksAboutATimeAtWhichTheClusterIgnoredItsClocks
- name: confirmed_jump_keeps_its_markers
  file: node/archiver/clock_jumps.go
  text: 'state.current.Size != 0 && isConfirmed'
  replacement: 'false && isConfirmed'
  package: testing/incident
  test: TestRestoreAsksAboutATimeAtWhichTheClusterIgnoredItsClocks
- name: inherited_jump_is_measured_again
  file: meta/clustertime/clock.go
  text: '|| c.jump != 0 ||'
  replacement: '||'
  package: testing/incident
  test: TestCorrectionOfUnequalJumpsAfterAnElectionDeletesNothing
- name: stable_median_is_held
  file: meta/clustertime/clock.go
  text: 'c.agreedCount >= minStableCount'
  replacement: 'false'
  package: testing/incident
  test: TestJumpOfClocksThatAreSecondsApartDeletesNothing
- name: time_after_a_jump_is_not_converted
  file: operator/archives/clocks.go
  text: 'keptTime > jump.Last && !isUnended'
  replacement: 'keptTime > last && !isUnended'
  package: testing/incident
  test: TestRestoreAroundTheEndOfAnIgnoredJumpIsExactOrRefused
- name: time_after_an_unended_jump_is_converted
  file: operator/archives/clocks.go
  text: 'jump.ConfirmationCount == 0 && jump.First <= lastUploadTime'
  replacement: 'false && jump.First <= lastUploadTime'
  package: testing/incident
  test: TestRestoreAroundTheEndOfAnIgnoredJumpIsExactOrRefused
- name: writes_before_a_step_precede_a_time_after_it
  file: storage/archive/timeline.go
  text: 'sample.time <= maxTime || precedesStep'
  replacement: 'sample.time <= maxTime || precedesStep && false'
  package: testing/incident
  test: TestRestoreAroundTheEndOfAnIgnoredJumpIsExactOrRefused
- name: correct_clock_confirms_the_former_time
  file: meta/clustertime/jump.go
  text: 'k.corrections[node]; hasRenewal {'
  replacement: 'k.corrections[node]; hasRenewal && correction != 0 && 2*len(k.corrections) <= len(k.offsets) {'
  package: testing/incident
  test: TestNewLeaderInheritsAJumpOfSomeRacks
