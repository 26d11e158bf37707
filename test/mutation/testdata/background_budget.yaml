- name: pause_undoes_decreases_for_noise
  file: node/pacing/limiter.go
  text: 'l.limit != 0 && l.exceedsBudget(p99, latencyFactor)'
  replacement: 'false'
  package: node/pacing
  test: TestSlowPauseUndoesOnlyTheUnconfirmedDecreases

- name: pauses_renew_the_baseline
  file: node/pacing/limiter.go
  text: 'mayPause && rate > 0 &&'
  replacement: 'false &&'
  package: node/pacing
  test: TestControllerIgnoresLatencyThatItDoesNotCause

- name: latency_lowers_the_limit
  file: node/pacing/limiter.go
  text: 'case decreaseCount > 0:'
  replacement: 'case false:'
  package: node/pacing
  test: TestCostWithAThresholdIsNotMistakenForNoise

- name: host_measures_its_link_together
  file: node/budget.go
  text: 'SharesLink: n.options.SharesHost'
  replacement: 'SharesLink: false'
  package: node
  test: TestRebuildLeavesRoomForLiveWrites

- name: pause_stops_paced_blocks
  file: storage/transfer/budget.go
  text: ', m.budget.QuietUntil)'
  replacement: ')'
  package: storage/transfer
  test: TestPauseStopsPacedBlocksAndWork

- name: work_yields_to_more_urgent_work
  file: storage/transfer/work.go
  text: 'now < other.readyAt+workTimeout'
  replacement: 'false'
  package: storage/transfer
  test: TestWorkSharesTheBudgetByUrgencyAndYieldsToARebuild

- name: shipping_of_a_merge_is_bounded
  file: storage/transfer/fetch.go
  text: 'call.raiseUrgency(Checkpoint)'
  replacement: ''
  package: storage/transfer
  test: TestMergedTablesWaitForTheBudgetForABoundedTime

- name: stalls_do_not_collapse_a_rebuild
  file: storage/transfer/stalls.go
  text: 'stall > 0 && '
  replacement: 'stall < 0 && '
  package: node
  test: TestStallsOfTheMachineDoNotCollapseARebuild

- name: stalls_do_not_raise_a_fixed_rate
  file: storage/transfer/stalls.go
  text: ' && b.StalledFloor > 0'
  replacement: ''
  package: node
  test: TestStallsOfTheMachineDoNotCollapseARebuild
