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
  test: TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks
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
