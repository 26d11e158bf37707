- name: lease_wait_before_open
  file: meta/planner/5_open.go
  text: 'else if !p.awaitLeases(record, writable[0].Run)'
  replacement: 'else'
  package: testing/incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_wait_before_reader
  file: meta/planner/4_assemble.go
  text: 'case !p.awaitLeases(record, successor.Run):'
  replacement: 'default:'
  package: testing/incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_holder_is_reader_too
  file: meta/planner/3_seal.go
  text: '(record.Sealed || !p'
  replacement: '(!record.Sealed && !p'
  package: meta
  test: TestReplacedReaderJoinsEarlierLeaseHolders
  simulation: caught
- name: lease_holders_outlast_seal
  file: meta/planner/3_seal.go
  text: 'append(slices.Clip(next.LeaseHolders), holder)'
  replacement: '[]model.LeaseHolder{holder}'
  package: meta
  test: TestReplacedReaderJoinsEarlierLeaseHolders
  simulation: missed
- name: lease_isolation_wait
  file: meta/planner/5_open_leases.go
  text: 'if holder.Unfenced {'
  replacement: 'if false {'
  package: testing/incident
  test: TestApprovalAfterAForcedRebuildWaitsOutAnUnheardPrimary
  simulation: caught
- name: lease_of_replaced_machine
  file: meta/planner/5_open_leases.go
  text: 'return AddDrift(lease.FormerRenewedAt, period)'
  replacement: 'return 0'
  package: meta
  test: TestNewLeaderWaitsOutEachHolderWithDrift
  simulation: caught
- name: lease_drift_margin
  file: meta/planner/5_open_leases.go
  text: ' + period*model.MaxClockDriftPercent/100'
  replacement: ''
  package: meta
  test: TestNewLeaderWaitsOutEachHolderWithDrift
  simulation: caught
- name: lease_assumed_by_new_leader
  file: meta/liveness/tracker.go
  text: ', renewedAt: t.StartedAt,'
  replacement: ', renewedAt: -time.Hour,'
  package: testing/incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_needs_confirmed_leader
  file: meta/liveness/lease.go
  text: 't.Driver.ConfirmLeadership(t.Term, func('
  replacement: 'func(_ uint64, done func(bool)) { done(true) }(t.Term, func('
  package: meta
  test: TestRenewalNeedsAConfirmedLeadership
  simulation: caught
- name: lease_needs_revision
  file: node/heartbeat.go
  text: "lease.resume = true, true\n\t\treturn"
  replacement: "lease.resume = true, true\n\t\tassignment.Records, assignment.Revision, assignment.OmitsNodeLists = nil, lease.applied, false"
  package: testing/incident
  test: TestIncident17RenewalCountsOnlyWithItsRevision
  simulation: caught
- name: lease_from_send_time
  file: node/heartbeat.go
  text: 'lease.sentAt[sequence%uint64(len(lease.sentAt))]'
  replacement: 'n.driver.Now()'
  package: node
  test: TestLeaseCountsFromTheSendTime
  simulation: caught
- name: lease_expires
  file: node/heartbeat.go
  text: 'n.driver.Now() < n.lease.expiresAt && n.driver.GetWallTime() < n.lease.wallExpiry'
  replacement: 'true'
  package: testing/incident
  test: TestIncident33EveryEarlierLeaseIsWaitedOut
  simulation: caught
- name: lease_checked_by_read
  file: node/replica/reads.go
  text: 'case r.env.HasLease() && barrier <= r.committed:'
  replacement: 'case r.env.HasLease() || r.primary != nil:'
  package: testing/incident
  test: TestResumedPrimaryServesNoStaleRead
  simulation: caught
- name: lease_checked_by_lone_reader
  file: node/replica/reads.go
  text: 'case r.env.HasLease() && barrier <= r.committed:'
  replacement: 'case r.env.HasLease() || r.primary == nil:'
  package: testing/incident
  test: TestLoneReaderRefusesWithoutMetadataAfterItsLease
  simulation: caught
- name: lease_read_check_awaits_backups
  file: node/replica/reads.go
  text: 'confirmed = min(confirmed, follower.check)'
  replacement: '_ = follower'
  package: node/replica
  test: TestReadWithoutLeaseAwaitsEveryBackup
  simulation: caught
- name: lease_isolation_timeout
  file: node/heartbeat.go
  text: 'n.driver.Now() >= n.lease.isolatedAt'
  replacement: 'false'
  package: testing/incident
  test: TestPartitionsServeWithoutMetadataUntilIsolationTimeout
  simulation: caught
- name: lease_isolated_write
  file: node/replica/writes.go
  text: 'isolated := r.env.IsIsolated()'
  replacement: 'isolated := false'
  package: node/replica
  test: TestIsolatedPrimaryCompletesNoRequest
  simulation: caught
- name: lease_isolated_read
  file: node/replica/reads.go
  text: ' || r.env.IsIsolated()'
  replacement: ''
  package: node/replica
  test: TestIsolatedPrimaryCompletesNoRequest
  simulation: caught
- name: lease_expelled_run
  file: meta/state/state.go
  text: 'node.ExpelledRun = node.Address.Run'
  replacement: '_ = node'
  package: testing/incident
  test: TestDecommissionedServerServesNoStaleRead
  simulation: caught
- name: rollback_in_heartbeat
  file: meta/registration/heartbeat.go
  text: '!r.checkDisk(connection, disk, repeatMessage)'
  replacement: 'r.IsHalted()'
  package: testing/incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_in_registration
  file: meta/registration/registrar.go
  text: 'r.checkDisk(connection, disk, func() { r.HandleRegister(connection, request) })'
  replacement: '!r.IsHalted()'
  package: testing/incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_index
  file: model/lineage.go
  text: 'revision.Index <= held.LastIndex'
  replacement: 'true'
  package: model
  test: TestLineageContainsExactlyItsRevisionsAndBallots
- name: rollback_stamp
  file: meta/state/leaderships.go
  text: 's.Leaderships[count-1].Stamp == revision.Stamp'
  replacement: 'true'
  package: meta/state
  test: TestLogLacksRevisionsOfAnotherHistory
- name: rollback_is_stored
  file: meta/state/state.go
  text: 'cmp.Or(s.Rollback, command.Rollback)'
  replacement: 'cmp.Or(s.Rollback)'
  package: testing/incident
  test: TestIncident27RolledBackMetadataDecidesNothing
- name: rollback_settle_timeout
  file: meta/leader.go
  text: 'l.IsBootstrapped() && l.Now()-l.StartedAt >= leadership.SettleTimeout'
  replacement: 'l.IsBootstrapped()'
  package: meta
  test: TestNewLeaderDecidesNothingUntilEveryNodeCanHaveAnswered
- name: rollback_revision_is_saved
  file: node/replay.go
  text: 'p.node.identity.noteRevision(*header.Revision)'
  replacement: ''
  package: testing/incident
  test: TestIncident27NodeWithoutChangedRecordRemembersRevision
- name: rollback_revision_outlasts_reclaim
  file: node/log.go
  text: 'n.newRevisionHeader()'
  replacement: '&model.LogHeader{Revision: &model.Revision{}}'
  package: node
  test: TestNewestRevisionOutlastsReclamation
- name: missed_node_lists_are_requested
  file: node/heartbeat.go
  text: 'assignment.OmitsNodeLists && assignment.NodeListsID != lease.nodeListsID || '
  replacement: ''
  package: testing/incident
  test: TestNodeThatHasMissedTheNodeListsGetsThemBeforeItsNextRenewal
