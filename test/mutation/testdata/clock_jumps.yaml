- name: only_the_earlier_time_is_committed
  file: meta/clustertime/jumps.go
  text: 'k.clock.offset-max(k.trusted.getJump(), 0)'
  replacement: 'k.clock.offset'
  package: testing/incident
  test: TestNoHistoryOfTheClocksExpiresAKeyEarly
- name: time_to_live_counts_from_the_later_time
  file: meta/clustertime/jumps.go
  text: 'k.clock.offset-min(k.trusted.getJump(), 0)'
  replacement: 'k.clock.offset'
  package: testing/incident
  test: TestJumpBackAndItsCorrectionShortenNoTTL
- name: new_leader_asks_the_nodes_for_the_former_time
  file: meta/clustertime/jumps.go
  text: 'report.Trusted != 0'
  replacement: 'false'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: jump_outlasts_a_restart
  file: meta/clustertime/jumps.go
  text: 'return min(jump, distance)'
  replacement: 'return 0'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: stored_jump_ends_with_clocks_that_have_gone_back
  file: meta/clustertime/jumps.go
  text: 'distance < jump/2'
  replacement: 'false'
  package: testing/incident
  test: TestJumpThatIsCorrectedDuringAnOutageNeedsNoConfirmation
- name: large_jump_refuses_a_time_to_live
  file: meta/clustertime/jumps.go
  text: '> maxExpiryDelay'
  replacement: '> maxExpiryDelay && false'
  package: testing/incident
  test: TestLargeJumpRefusesATimeToLive
- name: confirmation_needs_the_operators_time
  file: meta/clustertime/jumps.go
  text: 'wallTime.Sub(present).Abs() > maxClockError'
  replacement: 'false'
  package: testing/incident
  test: TestConfirmationOfClocksThatWereJustCorrectedIsRefused
- name: monotonic_clock_confirms_a_return
  file: meta/clustertime/jumps.go
  text: 'min(own, trusted.offset)'
  replacement: 'min(own, own)'
  package: testing/incident
  test: TestReturnOfTheNodesClocksEndsAJumpAlthoughTheLeadersStaysAhead
- name: only_a_jump_after_a_restart_is_accepted
  file: meta/clustertime/trusted_clock.go
  text: 'hasStepped && now < c.correctionEndsAt'
  replacement: 'hasStepped'
  package: testing/incident
  test: TestOnlyAJumpSoonAfterARestartEndsByItself
- name: later_witness_refutes_a_jump
  file: meta/clustertime/trusted_clock.go
  text: 'c.getJump() != 0 && c.hasConsistentWitness(now)'
  replacement: 'false'
  package: testing/incident
  test: TestNodeThatMissedAConfirmationRevivesNoJump
- name: lease_ends_by_the_wall_clock
  file: node/heartbeat.go
  text: ' && n.driver.GetWallTime() < n.lease.wallExpiry'
  replacement: ''
  package: testing/incident
  test: TestLeaseEndsByTheWallClockIfTheMonotonicOneHasStopped
- name: proven_rebuild_outlasts_the_lease_of_a_replaced_machine
  file: meta/reconstruction/proof.go
  text: '(held.continuesRun(registered.Address.Run) || e.findUnheardCause(name, registered) == "")'
  replacement: 'true'
  package: testing/incident
  test: TestProvenRebuildOutlastsTheLeaseOfAReplacedMachine
- name: lease_ends_by_the_monotonic_clock
  file: node/heartbeat.go
  text: 'n.driver.Now() < n.lease.expiresAt'
  replacement: 'true'
  package: testing/incident
  test: TestLeaseEndsByTheMonotonicClockIfTheWallClockHasGoneBack
- name: disputed_key_is_refused_at_once
  file: node/cluster_time.go
  text: 'return hasJumped &&'
  replacement: 'return false && hasJumped &&'
  package: testing/incident
  test: TestKeyThatIsDueOnlyByAJumpIsRefusedAtOnce
- name: old_witness_refutes_no_jump
  file: meta/clustertime/trusted_clock.go
  text: 'w.continuedAt+maxWitnessLag < c.evidenceAt'
  replacement: 'false'
  package: testing/incident
  test: TestNodeThatWasCutOffForLongRefutesNoJump
- name: large_jump_ahead_is_never_accepted
  file: meta/clustertime/trusted_clock.go
  text: ' && c.getJump() <= maxExpiryDelay'
  replacement: ''
  package: testing/incident
  test: TestLargeJumpAheadAfterARestartNeedsAConfirmation
- name: late_witness_opens_a_dispute
  file: meta/clustertime/trusted_clock.go
  text: 'c.isUnwitnessed && len(c.witnesses) > 0'
  replacement: 'false'
  package: testing/incident
  test: TestRunningNodeThatReachesANewLeaderLateOpensADispute
- name: members_dispute_restarted_nodes
  file: meta/clustertime/jumps.go
  text: 'return wall - lower, true'
  replacement: 'return 0, true'
  package: testing/incident
  test: TestMembersDisputeTheClocksOfRestartedNodes
- name: commits_admit_no_further_steps
  file: meta/clustertime/jumps.go
  text: 'committed-trusted.offset > 2*maxFollowedStep'
  replacement: 'committed > trusted.offset'
  package: testing/incident
  test: TestSmallStepsBetweenCommitsAddUpToAJump
- name: forced_rebuild_keeps_the_jump
  file: meta/reconstruction/forced.go
  text: ' ClockJump: base.ClockJump,'
  replacement: ''
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: corrected_members_end_their_dispute
  file: meta/clustertime/jumps.go
  text: 'isKnown && lead == 0'
  replacement: 'isKnown && lead == 0 && false'
  package: testing/incident
  test: TestCorrectionOfTheMembersEndsTheirDispute
- name: restart_keeps_the_later_time
  file: meta/clustertime/jumps.go
  text: 'return distance - jump'
  replacement: 'return 0'
  package: testing/incident
  test: TestSecondSlowStartBeforeAConfirmationShortensNoTTL
