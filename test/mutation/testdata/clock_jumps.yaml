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
  file: meta/clustertime/origins.go
  text: 'if isNew || isAhead {'
  replacement: 'if isNew && false || isAhead {'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: jump_outlasts_a_restart
  file: meta/clustertime/origins.go
  text: 'origin.offset = wall - k.State.ClockJump'
  replacement: 'origin.offset = wall'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: large_jump_refuses_a_time_to_live
  file: meta/clustertime/jumps.go
  text: '> maxExpiryDelay'
  replacement: '> maxExpiryDelay && false'
  package: testing/incident
  test: TestLargeJumpRefusesATimeToLive
- name: confirmation_needs_the_operators_time
  file: meta/clustertime/jumps.go
  text: ' || (clockError-jump).Abs() < clockError.Abs()'
  replacement: ''
  package: testing/incident
  test: TestConfirmationOfASmallWrongJumpIsRefused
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
  text: 'if h.IsExpiryDisputed(expiresAt) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestKeyThatIsDueOnlyByAJumpIsRefusedAtOnce
- name: late_witness_opens_a_dispute
  file: meta/clustertime/origins.go
  text: ' || best.CompareRank(&trusted.TrustedTime) > 0'
  replacement: ''
  package: testing/incident
  test: TestRunningNodeThatReachesANewLeaderLateOpensADispute
- name: members_dispute_restarted_nodes
  file: meta/clustertime/origins.go
  text: 'return wall - lower, true'
  replacement: 'return 0, true'
  package: testing/incident
  test: TestMembersDisputeTheClocksOfRestartedNodes
- name: forced_rebuild_keeps_the_jump
  file: meta/reconstruction/forced.go
  text: ' ClockJump: base.ClockJump,'
  replacement: ''
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: corrected_members_end_their_dispute
  file: meta/clustertime/origins.go
  text: 'areMembersKnown && lead == 0'
  replacement: 'areMembersKnown && lead == 0 && false'
  package: testing/incident
  test: TestCorrectionOfTheMembersEndsTheirDispute
- name: restart_keeps_the_later_time
  file: meta/clustertime/origins.go
  text: 'origin.raiseFloor(max(origin.offset, storedWall))'
  replacement: 'origin.raiseFloor(origin.offset)'
  package: testing/incident
  test: TestJumpThatIsCorrectedDuringAnOutageRefusesATimeToLive
- name: start_behind_the_stored_time_bounds_nothing
  file: meta/clustertime/origins.go
  text: 'stored != nil && isSlow(wall)'
  replacement: 'false'
  package: testing/incident
  test: TestStartBehindTheStoredTimeShortensNoTTL
- name: step_back_needs_no_confirmation_by_the_leader
  file: meta/clustertime/jumps.go
  text: 'own = upper'
  replacement: '_ = upper'
  package: testing/incident
  test: TestReturnOfTheNodesClocksEndsAJumpAlthoughTheLeadersStaysAhead
- name: small_jump_is_no_drift
  file: meta/clustertime/trusted_clock.go
  text: 'distance.Abs() > maxFollowedStep'
  replacement: 'distance.Abs() > time.Minute'
  package: testing/incident
  test: TestSmallJumpExpiresNoKeyEarly
- name: confirmation_voids_earlier_witnesses
  file: meta/clustertime/origins.go
  text: 'trusted.ConfirmationCount < stored.ConfirmationCount || '
  replacement: ''
  package: testing/incident
  test: TestNodeThatMissedAConfirmationRevivesNoJump
- name: witness_follows_no_step
  file: model/trusted_time.go
  text: 'change.Abs() <= min((now-w.updatedAt)/100*MaxClockDriftPercent, MaxFollowedStep)'
  replacement: 'true'
  package: testing/incident
  test: TestJumpOfAllClocksInARunningCluster
- name: older_origin_wins
  file: model/trusted_time.go
  text: 'cmp.Compare(other.Origin, t.Origin)'
  replacement: '0'
  package: testing/incident
  test: TestRunningNodeThatMissesTheFirstLeaderAfterAWrongStart
- name: small_steps_are_followed_only_as_drift
  file: meta/clustertime/trusted_clock.go
  text: 'min(max(distance, -maxDrift), maxDrift)'
  replacement: 'distance + 0*maxDrift'
  package: testing/incident
  test: TestSmallStepsBetweenCommitsAddUpToAJump
- name: leader_is_its_own_witness
  file: meta/leader.go
  text: 'l.clock.AddWitness("", service.ContinueTrustedTime())'
  replacement: ''
  package: testing/incident
  test: TestMemberThatKeptRunningIsAWitness
- name: leader_waits_for_a_witness
  file: meta/clustertime/origins.go
  text: 'k.Now() < k.witnessDeadline'
  replacement: 'false'
  package: testing/incident
  test: TestNewLeaderWaitsForTheRunningNode
- name: three_different_clocks_are_no_origin
  file: meta/clustertime/origins.go
  text: 'return slices.Min(plausible), true'
  replacement: 'return 0, false'
  package: testing/incident
  test: TestStartWithThreeDifferentClocksExpiresNoKeyEarly
- name: witness_corrects_a_stopped_leader
  file: meta/clustertime/origins.go
  text: '> k.trusted.offset+maxFollowedStep'
  replacement: '> k.trusted.offset+time.Hour'
  package: testing/incident
  test: TestLeaderWhoseMonotonicClockHasStoppedRaisesNoJump
- name: follower_is_a_witness
  file: meta/clustertime/member_clocks.go
  text: 'k.AddWitness(name, trusted)'
  replacement: '_ = trusted'
  package: testing/incident
  test: TestFollowerThatKeptRunningIsAWitness
- name: member_keeps_the_older_origin
  file: meta/clustertime/member_witness.go
  text: ' || m.witness.Outranks(trusted)'
  replacement: ''
  package: meta/clustertime
  test: TestMemberContinuesARecentTrustedTimeWhateverItsWallClock
- name: slew_during_a_jump_is_no_drift
  file: meta/clustertime/trusted_clock.go
  text: '!hasJumped || drift == distance'
  replacement: 'true'
  package: testing/incident
  test: TestGradualCorrectionEndsAJump
- name: first_entries_name_a_stored_jump
  file: meta/clustertime/keeper.go
  text: 'assignment.Disputed = k.estimate'
  replacement: '_ = k.estimate'
  package: testing/incident
  test: TestFirstEntriesAfterARestartDuringAJumpNameIt
- name: disputed_time_is_not_retried
  file: network/router/node_link.go
  text: ' || response.Detail == wire.DisputedTimeDetail'
  replacement: ''
  package: network/router
  test: TestRefusalForADisputedTimeIsNotRetried
- name: follower_reads_the_trusted_time
  file: server/meta_clocks.go
  text: 'if hasTrustedTime &&'
  replacement: 'if false && hasTrustedTime &&'
  package: server
  test: TestFollowerLearnsTheTrustedTimeOfTheLeader
- name: only_rack_disputes_members_that_are_ahead
  file: meta/clustertime/origins.go
  text: 'len(k.outvoted) > 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestMembersThatAreAheadOfTheOnlyRackExpireNoKey
- name: confirmation_needs_clocks_within_a_minute
  file: meta/clustertime/jumps.go
  text: 'clockError.Abs() > maxClockError || '
  replacement: ''
  package: testing/incident
  test: TestConfirmationOfClocksThatAreAnHourFromTheOperatorsIsRefused
