- name: condition_is_evaluated
  file: kv/write.go
  text: 'if response.Verdict != wire.VerdictHolds {'
  replacement: 'if false {'
  package: testing/incident
  test: TestDelayedAttemptOfAFailedConditionHasNoEffect
  simulation: caught
- name: failed_condition_awaits_commit
  file: node/replica/evaluation.go
  text: 'r.grantBallot, result.Barrier, result'
  replacement: 'r.grantBallot, 0, result'
  package: testing/incident
  test: TestFailedConditionAwaitsTheWriteThatItSaw
  simulation: caught
- name: failed_condition_needs_lease
  file: node/replica/evaluation.go
  text: 'r.finishRead(write.caller, r.grantBallot, result.Barrier, result.Response, nil)'
  replacement: 'r.env.Respond(write.caller, result.Response)'
  package: testing/incident
  test: TestDeposedPrimaryFailsNoConditionOnAStaleValue
  simulation: caught
- name: condition_refuses_damaged_key
  file: kv/write.go
  text: 'if err == nil {'
  replacement: 'if err = nil; true {'
  package: testing/incident
  test: TestWriteThatDependsOnADamagedKeyIsRefused
- name: previous_value_answers_retry
  file: node/receipts/receipts.go
  text: ', Previous: entry.Previous'
  replacement: ''
  package: testing/incident
  test: TestRetryOfAConditionalWriteReturnsTheOriginalResult
  simulation: caught
- name: congestion_refuses_no_applied_write
  file: node/clients.go
  text: 'if response.Decree != 0 {'
  replacement: 'if false {'
  package: testing/incident
  test: TestCongestionDoesNotReportAnAppliedWriteAsRefused
- name: resp_memory_refuses_no_applied_write
  file: network/resp/command.go
  text: 'case c.decree != 0 || size <= c.reservedBytes:'
  replacement: 'case false:'
  package: network/resp
  test: TestAppliedWriteReturnsItsPreviousValueWithoutFreeMemory
- name: expiry_needs_committed_time
  file: kv/read.go
  text: 'version.ApplyTime(read.time)'
  replacement: 'now, _ := m.env.Clock.EstimateClusterTime(); version.ApplyTime(now)'
  package: testing/incident
  test: TestExpiredKeyNeverReturnsWhenAllClocksGoBack
  simulation: caught
- name: expiry_needs_durable_time
  file: node/cluster_time.go
  text: 'min(state.received, state.durable)'
  replacement: 'state.received'
  package: testing/incident
  test: TestKeyExpiresOnlyByATimeOnTheDiskOfItsServer
- name: due_key_awaits_the_time
  file: kv/expiry.go
  text: 'if expiresAt == 0 || committed.HasPassed(expiresAt) {'
  replacement: 'if true {'
  package: testing/incident
  test: TestPrimaryWithoutALeaseRefusesOnlyTheKeysThatAreDue
  simulation: caught
- name: expiry_awaits_uncommitted_write
  file: node/replica/evaluation.go
  text: 'expiryBarrier = decree'
  replacement: 'expiryBarrier = min(decree, 0)'
  package: testing/incident
  test: TestKeyDoesNotReadAsExpiredWhileItsPersistIsUncommitted
  simulation: caught
- name: first_time_is_lower_median
  file: meta/clustertime/clock.go
  text: '= lower, isConfirmed'
  replacement: '= upper, isConfirmed'
  package: meta/clustertime
  test: TestFirstTimeIsTheEarlierOfTwoVotes
- name: time_steps_to_lower_median
  file: meta/clustertime/clock.go
  text: 'case c.offset < lower:'
  replacement: 'case func() bool { lower = upper; return c.offset < lower }():'
  package: testing/incident
  test: TestOneWallClockThatJumpsAheadDeletesNothing
- name: relative_expiry_needs_agreed_time
  file: meta/clustertime/clock.go
  text: ':= IsDecisive(votes)'
  replacement: ':= true'
  package: testing/incident
  test: TestTimeOfAPowerOutageCountsTowardExpiry
- name: time_runs_from_last_commit
  file: meta/clustertime/keeper.go
  text: 'k.clock.NoteCommitted(k.State.Time, k.Now())'
  replacement: ''
  package: testing/incident
  test: TestRelativeExpiryWorksAfterAllClocksHaveGoneBack
- name: expired_record_hides_older_values
  file: storage/table/merge.go
  text: 'record.applyTime(m.Time)'
  replacement: 'if m.Time.HasPassed(record.expiresAt) { continue }'
  package: storage/table
  test: TestExpiredRecordKeepsHidingOlderValues
- name: merge_asks_for_the_time
  file: node/checkpoint/garbage.go
  text: 's.tickExpiry()'
  replacement: ''
  package: testing/incident
  test: TestMergesReclaimExpiredKeysWithoutFurtherRequests
- name: leader_shares_no_clock_vote
  file: meta/clustertime/votes.go
  text: ' && !slices.ContainsFunc(addresses, k.isOnMemberMachine)'
  replacement: ' && addresses != nil'
  package: meta
  test: TestNoMachineHasTwoClockVotes
- name: large_step_back_needs_own_clock
  file: meta/clustertime/clock.go
  text: 'max(upper, min(own, c.offset-maxDriftStep))'
  replacement: 'upper'
  package: meta/clustertime
  test: TestLargeStepBackNeedsTheLeadersWallClock
- name: time_to_live_starts_at_the_later_median
  file: node/cluster_time.go
  text: 'n.time.lag = assigned.Lag'
  replacement: 'n.time.lag = 0'
  package: testing/incident
  test: TestEndOfASlightlySlowVoteShortensNoTTL
- name: resp_sends_the_returned_size_limit
  file: network/resp/reply_reservation.go
  text: 'command.options.ReturnedSizeLimit = size'
  replacement: ''
  package: network/resp
  test: TestWriteStartsOnlyWithMemoryForItsReply
- name: write_checks_the_returned_size_limit
  file: kv/write.go
  text: '0 < options.ReturnedSizeLimit &&'
  replacement: 'false &&'
  package: node/replica
  test: TestWriteIsNotAppliedIfThePreviousValueExceedsTheReturnedSizeLimit
