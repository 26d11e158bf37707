- name: lease_wait_before_open
  file: meta/plan_sealed.go
  text: 'completedAt+delay)) && l.areLeasesOver(record, successor.Run)'
  replacement: 'completedAt+delay))'
  package: incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_wait_before_reader
  file: meta/plan_sealed.go
  text: 'readerDelay)) && l.areLeasesOver(record, successor.Run)'
  replacement: 'readerDelay))'
  package: incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_holder_is_reader_too
  file: meta/plan.go
  text: '(record.Sealed || !state'
  replacement: '(!record.Sealed && !state'
  package: meta
  test: TestReplacedReaderJoinsEarlierLeaseHolders
  simulation: caught
- name: lease_holders_outlast_seal
  file: meta/plan.go
  text: 'append(slices.Clip(next.LeaseHolders), holder)'
  replacement: '[]proto.LeaseHolder{holder}'
  package: meta
  test: TestReplacedReaderJoinsEarlierLeaseHolders
  simulation: missed
- name: lease_isolation_wait
  file: meta/lease.go
  text: 'if holder.Unfenced {'
  replacement: 'if false {'
  package: incident
  test: TestIncident06WrittenOffNodesAreFencedAndQuarantined
  simulation: missed
- name: lease_of_replaced_machine
  file: meta/lease.go
  text: 'return l.addDrift(session.formerRenewedAt, period)'
  replacement: 'return 0'
  package: meta
  test: TestNewLeaderWaitsOutEachHolderWithDrift
  simulation: missed
- name: lease_drift_margin
  file: meta/lease.go
  text: ' + period*proto.MaxClockDriftPercent/100'
  replacement: ''
  package: meta
  test: TestNewLeaderWaitsOutEachHolderWithDrift
  simulation: caught
- name: lease_assumed_by_new_leader
  file: meta/session.go
  text: ', renewedAt: l.startedAt,'
  replacement: ', renewedAt: -time.Hour,'
  package: incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_needs_confirmed_leader
  file: meta/lease.go
  text: 'l.driver.ConfirmLeadership(l.term, func('
  replacement: 'func(_ uint64, done func(bool)) { done(true) }(l.term, func('
  package: meta
  test: TestRenewalNeedsAConfirmedLeadership
  simulation: missed
- name: lease_needs_revision
  file: node/heartbeat.go
  text: "lease.resume = true, true\n\t\treturn"
  replacement: "lease.resume = true, true\n\t\tassignment.Records, assignment.Revision = nil, lease.applied"
  package: incident
  test: TestIncident17RenewalCountsOnlyWithItsRevision
  simulation: missed
- name: lease_from_send_time
  file: node/heartbeat.go
  text: 'lease.sentAt[sequence%uint64(len(lease.sentAt))]'
  replacement: 'n.driver.Now()'
  package: node
  test: TestLeaseCountsFromTheSendTime
  simulation: caught
- name: lease_expires
  file: node/heartbeat.go
  text: 'n.driver.Now() < n.lease.expiresAt'
  replacement: 'true'
  package: incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_checked_by_read
  file: replica/reads.go
  text: 'case r.env.HasLease():'
  replacement: 'case r.env.HasLease() || r.primary != nil:'
  package: incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_checked_by_lone_reader
  file: replica/reads.go
  text: 'case r.env.HasLease():'
  replacement: 'case r.env.HasLease() || r.primary == nil:'
  package: incident
  test: TestLoneReaderRefusesWithoutMetadataAfterItsLease
  simulation: missed
- name: lease_read_check_awaits_backups
  file: replica/reads.go
  text: 'confirmed = min(confirmed, follower.check)'
  replacement: '_ = follower'
  package: replica
  test: TestReadWithoutLeaseAwaitsEveryBackup
  simulation: caught
- name: lease_isolation_timeout
  file: node/heartbeat.go
  text: 'n.driver.Now() >= n.lease.isolatedAt'
  replacement: 'false'
  package: incident
  test: TestPartitionsServeWithoutMetadataUntilIsolationTimeout
  simulation: missed
- name: lease_isolated_write
  file: replica/writes.go
  text: 'isolated := r.env.IsIsolated()'
  replacement: 'isolated := false'
  package: replica
  test: TestIsolatedPrimaryCompletesNoRequest
  simulation: missed
- name: lease_isolated_read
  file: replica/reads.go
  text: ' || r.env.IsIsolated()'
  replacement: ''
  package: replica
  test: TestIsolatedPrimaryCompletesNoRequest
  simulation: missed
- name: lease_expelled_run
  file: meta/state.go
  text: 'node.ExpelledRun = node.Address.Run'
  replacement: '_ = node'
  package: incident
  test: TestDecommissionedServerServesNoStaleRead
  simulation: missed
- name: rollback_in_heartbeat
  file: meta/session.go
  text: 'l.checkRollback(connection.Name, heartbeat.Applied)'
  replacement: ''
  package: incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_in_registration
  file: meta/registration.go
  text: 'l.checkRollback(connection.Name, request.Newest)'
  replacement: ''
  package: incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_index
  file: meta/state.go
  text: 'revision.Index <= s.Applied.Index'
  replacement: 'true'
  package: incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_stamp
  file: meta/state.go
  text: 's.Leaderships[count-1].Stamp == revision.Stamp'
  replacement: 'true'
  package: meta
  test: TestLogLacksRevisionsOfAnotherHistory
- name: rollback_is_stored
  file: meta/state.go
  text: 'cmp.Or(s.Rollback, command.Rollback)'
  replacement: '""'
  package: incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_settle_timeout
  file: meta/leader.go
  text: 'l.bootstrapped && l.now-l.startedAt >= settleTimeout'
  replacement: 'l.bootstrapped'
  package: meta
  test: TestNewLeaderDecidesNothingUntilEveryNodeCanHaveAnswered
- name: rollback_revision_is_saved
  file: node/load.go
  text: 'n.identity.noteRevision(*header.Revision)'
  replacement: ''
  package: incident
  test: TestIncident27NodeWithoutChangedRecordRemembersRevision
- name: rollback_revision_outlasts_reclaim
  file: node/log.go
  text: 'LogHeader{Revision: &n.identity.newest}'
  replacement: 'LogHeader{Revision: &proto.Revision{}}'
  package: node
  test: TestNewestRevisionOutlastsReclamation
