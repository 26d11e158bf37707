- name: pause_undoes_decreases_for_noise
  file: storage/ioscheduler/latency.go
  text: 'l.isPaused && l.exceedsBudget(p99, latencyFactor)'
  replacement: 'false'
  package: storage/ioscheduler
  test: TestSlowPauseUndoesOnlyTheUnconfirmedDecreases

- name: pauses_renew_the_baseline
  file: storage/ioscheduler/latency.go
  text: 'end.mayPause && end.hasLiveWrites && rate > 0 &&'
  replacement: 'false &&'
  package: storage/ioscheduler
  test: TestControllerIgnoresLatencyThatItDoesNotCause

- name: latency_lowers_the_limit
  file: storage/ioscheduler/latency.go
  text: 'case l.verdicts&3 == 3 && p99 > 0:'
  replacement: 'case false:'
  package: storage/ioscheduler
  test: TestCostWithAThresholdIsNotMistakenForNoise

- name: shared_link_raises_no_tolerance
  file: storage/ioscheduler/congestion.go
  text: ' && !sample.sharesLink'
  replacement: ''
  package: node
  test: TestRebuildLeavesRoomForLiveWrites

- name: jitter_restarts_the_search
  file: storage/ioscheduler/congestion.go
  text: 'c.capacity < agreementShare*c.confirmedCapacity'
  replacement: 'false'
  package: storage/ioscheduler
  test: TestNoLatencyOfAnotherCauseCollapsesTheRateOfASecondCopy

- name: pause_stops_paced_blocks
  file: storage/ioscheduler/link.go
  text: 'quotaDelay = s.latency.getPauseEnd() - now'
  replacement: ''
  package: storage/ioscheduler
  test: TestPauseStopsWorkAndAllButTheUrgentBlocks

- name: work_yields_to_more_urgent_work
  file: storage/ioscheduler/work.go
  text: 'now < other.readyAt+workTimeout'
  replacement: 'false'
  package: storage/ioscheduler
  test: TestWorkSharesTheLimitByUrgencyAndYieldsToARebuild

- name: shipping_of_a_merge_is_bounded
  file: storage/transfer/fetch.go
  text: 'call.raiseUrgency(Checkpoint)'
  replacement: ''
  package: storage/transfer
  test: TestMergedTablesWaitForTheSchedulerForABoundedTime

- name: noisy_node_holds_no_rate
  file: storage/ioscheduler/congestion.go
  text: 'sample.delayBudget >= coarseDelayBudget ||'
  replacement: 'false &&'
  package: node
  test: TestLoneSourceReachesTheRateOfItsLinkAtOnce

- name: long_delay_keeps_the_peak_throughput
  file: storage/ioscheduler/congestion.go
  text: 'windowGain*c.peakThroughput, '
  replacement: ''
  package: node
  test: TestLongDelayThatNoRateCausesDoesNotCollapseASecondCopy

- name: stalls_do_not_raise_a_fixed_rate
  file: storage/ioscheduler/link.go
  text: 'l.quotaFreeAt = max(l.quotaFreeAt, s.clock.Now()-credit)'
  replacement: 'l.quotaFreeAt = min(l.quotaFreeAt, s.clock.Now()-credit)'
  package: node
  test: TestStallsOfTheMachineDoNotCollapseARebuild

- name: verification_reads_the_replaced_side_file
  file: storage/wal/verify.go
  text: ' || v.isAtSide && v.files[0] != side'
  replacement: ''
  package: storage/wal
  test: TestVerificationReadsTheRecordsThatAReclamationHasMoved
