- name: i1_wait_for_followers
  file: node/replica/primary.go
  text: 'decree = min(decree, follower.prepared)'
  replacement: '_ = follower'
  package: testing/incident
  test: TestIncident09PowerCutDuringWritesNeedsNoApproval
  simulation: caught
- name: i1_wait_for_own_log
  file: node/replica/primary.go
  text: 'decree := r.prepared'
  replacement: 'decree := r.log.getLast().Decree'
  package: node/replica
  test: TestPrimaryCommitsOnlyItsDurableEntries
  simulation: caught
- name: i1_acknowledge_durable_only
  file: node/replica/follower.go
  text: 'r.grantBallot, r.prepared,'
  replacement: 'r.grantBallot, r.log.getIntactEnd(),'
  package: node/replica
  test: TestBackupAcknowledgesOnlyItsDurableEntries
  simulation: caught
- name: i1_prepared_needs_sync
  file: node/replica/replica.go
  text: 'r.log.slots[index].lsn > lsn'
  replacement: 'false'
  package: node/replica
  test: TestBackupAcknowledgesOnlyItsDurableEntries
  simulation: caught
- name: i1_keep_last_backup
  file: meta/planner/serving.go
  text: 'case len(healthy) == 0:'
  replacement: 'case false:'
  package: testing/incident
  test: TestManualModeFailsOverWithoutTool
  simulation: caught
- name: i1_open_with_two
  file: meta/planner/4_assemble.go
  text: 'case len(writable) >= 2:'
  replacement: 'case len(writable) >= 1:'
  package: testing/incident
  test: TestIncident03OneOfLastTwoReplicasIsProvenAlone
  simulation: caught
- name: i1_read_committed_only
  file: kv/read.go
  text: 'findVersion := m.findCommittedVersion'
  replacement: 'findVersion := m.findLoggedVersion'
  package: node/replica
  test: TestReadSeesNoUncommittedWrite
  simulation: caught
- name: i1_tables_after_commit
  file: node/install/installer.go
  text: 'i.installs[count].decree <= i.replica.GetCommittedDecree()'
  replacement: 'true'
  package: node/replica
  test: TestManifestIsInstalledOnlyOnceItsEntryIsCommitted
  simulation: caught
- name: i2_record_before_drop
  file: node/replica/progress.go
  text: 'p.phase != followerCatchingUp'
  replacement: 'p.phase == followerAwaited || p.phase == followerSuspected && p.grant.Role != model.RoleBackup'
  package: node/replica
  test: TestSuspectedFollowerIsAwaitedUntilTheRecordExcludesIt
  simulation: caught
- name: i2_await_learner_until_excluded
  file: node/replica/progress.go
  text: 'p.phase != followerCatchingUp'
  replacement: 'p.phase == followerAwaited || p.phase == followerSuspected && p.grant.Role != model.RoleLearner'
  package: node/replica
  test: TestSuspectedFollowerIsAwaitedUntilTheRecordExcludesIt
  simulation: caught
- name: i2_await_learner_before_request
  file: node/replica/primary.go
  text: 'model.RoleLearner && follower.isAwaited() &&'
  replacement: 'model.RoleLearner &&'
  package: node/replica
  test: TestLearnerIsPromotedOnlyWhileAwaitedAndCurrent
  simulation: caught
- name: i2_learner_holds_committed
  file: node/replica/primary.go
  text: 'RoleLearner && follower.isAwaited() && follower.prepared >= r.committed'
  replacement: 'RoleLearner && follower.isAwaited()'
  package: testing/incident
  test: TestIncident34LearnerJoinsOnlyWithEveryCommittedWrite
  simulation: caught
- name: i2_promote_on_request
  file: meta/reconfiguration/learners.go
  text: 'state.FindRequest(wire.ChangePromote, holder) != nil'
  replacement: 'wire.ChangePromote != 0'
  package: testing/incident
  test: TestIncident34LearnerJoinsOnlyWithEveryCommittedWrite
  simulation: caught
- name: i2_request_names_grant
  file: meta/reconfiguration/requests.go
  text: "request.Node, request.Since = session.GetNode(), sender.Since\n\t}"
  replacement: "request.Node, request.Since = session.GetNode(), sender.Since\n\tdefault:\n\t\tif named := record.FindCopy(request.Node); named != nil {\n\t\t\trequest.Since = named.Since\n\t\t}\n\t}"
  package: meta
  test: TestPromotionNeedsARequestForThePresentGrant
  simulation: caught
- name: i2_ack_names_grant
  file: node/replica/primary.go
  text: 'known.grant.Since == ack.Since'
  replacement: 'true'
  package: node/replica
  test: TestAckOfAnotherBallotRunOrGrantIsIgnored
  simulation: caught
- name: i2_epoch_compare_and_swap
  file: meta/state/state.go
  text: 's.Partitions[record.Partition].Record.Epoch+1 != record.Epoch'
  replacement: 'false'
  package: meta/state
  test: TestChangeNeedsTheNextEpoch
  simulation: missed
- name: i3_role_names_run
  file: node/replica/replica.go
  text: 'grant.Run == r.env.Identity.Run'
  replacement: 'true'
  package: node/replica
  test: TestRoleOfAnotherRunIsNotTaken
  simulation: caught
- name: i3_prepare_from_primary
  file: node/replica/follower.go
  text: 'prepare.Ballot != r.grantBallot || from != follower.primary.Node || run != follower.primary.Run'
  replacement: 'false'
  package: testing/incident
  test: TestIncident26DeposedPrimaryCannotCatchUpMember
  simulation: caught
- name: i3_ack_ballot
  file: node/replica/primary.go
  text: 'ack.Ballot != r.grantBallot'
  replacement: 'false'
  package: node/replica
  test: TestAckOfAnotherBallotRunOrGrantIsIgnored
  simulation: missed
- name: i3_fence_ends_role
  file: node/replica/replica.go
  text: "r.promised = ballot\n\t\tr.dropRole()"
  replacement: 'r.promised = ballot'
  package: testing/incident
  test: TestIncident18FencedPrimaryIgnoresLateAcks
  simulation: caught
- name: i3_promise_refuses_record
  file: node/replica/replica.go
  text: 'record.Ballot < r.promised'
  replacement: 'false'
  package: node/replica
  test: TestFencedReplicaTakesNoRoleOfALowerBallot
  simulation: caught
- name: i3_evidence_after_sync
  file: node/heartbeat.go
  text: 'n.runWhenDurable(sendEvidence)'
  replacement: 'sendEvidence()'
  package: node
  test: TestEvidenceWaitsOnlyForTheReplicasUnsyncedChanges
  simulation: caught
- name: i3_evidence_has_fence
  file: meta/planner/1_fence.go
  text: 'evidence.Promised < r.Ballot'
  replacement: 'false'
  package: meta
  test: TestEvidenceNeedsTheFenceOfItsRound
  simulation: caught
- name: i3_round_ends_with_epoch
  file: meta/partitions/table.go
  text: 'state.proposed, state.Round, state.ChangedAt = false, nil, t.Now()'
  replacement: 'state.proposed, state.ChangedAt = false, t.Now()'
  package: testing/incident
  test: TestIncident19EvidenceExpiresWithItsEpoch
  simulation: caught
- name: i3_ballot_embeds_term
  file: meta/planner/1_fence.go
  text: 'record.Ballot, base) + 1'
  replacement: 'record.Ballot) + 1'
  package: meta
  test: TestBallotIsAboveThoseOfEarlierTerms
  simulation: caught
- name: i3_assignment_order
  file: node/heartbeat.go
  text: '!lease.applied.IsAfter(assignment.Revision)'
  replacement: 'true'
  package: node
  test: TestOlderAssignmentIsIgnored
  simulation: caught
- name: i3_report_fenced_role
  file: node/replica/replica.go
  text: 'r.getRecordedGrant().Role != model.RoleNone'
  replacement: 'false'
  package: testing/incident
  test: TestIncident30NewLeaderFinishesAbandonedFence
  simulation: caught
- name: i4_decree_limit
  file: node/replica/writes.go
  text: 'r.getNextDecree() <= r.getDecreeLimit()'
  replacement: 'true'
  package: node/replica
  test: TestWriteAboveTheDecreeLimitAwaitsAHigherLimit
  simulation: caught
- name: i4_range_ends_at_limit
  file: meta/recovery/loss.go
  text: 'record.DecreeLimit, SourceDecreeLimit'
  replacement: 'max(decision.Point.Decree, decision.Floor), SourceDecreeLimit'
  package: testing/incident
  test: TestIncident15LossRangeEndsAtDecreeLimit
  simulation: caught
- name: i4_decrees_above_loss
  file: node/replica/limit.go
  text: ', r.record.LostThrough) + 1'
  replacement: ') + 1'
  package: testing/incident
  test: TestIncident31ApprovalResetsFloor
  simulation: caught
- name: i5_new_generation
  file: meta/state/generations.go
  text: 'max(n.Generation, n.HighestGeneration) + 1'
  replacement: 'max(n.Generation, 1)'
  package: testing/incident
  test: TestIncident04WipedCopyIsNoWitness
  simulation: caught
- name: i5_continuity
  file: meta/state/generations.go
  text: 'disk.LastRun == request.LastRun'
  replacement: 'true'
  package: testing/incident
  test: TestIncident16NewGenerationIsNoSecondWitness
  simulation: caught
- name: i5_replaces
  file: meta/state/generations.go
  text: 'request.Replaces == n.Address.Run'
  replacement: 'true'
  package: testing/incident
  test: TestLateRegistrationOfADeadRunEndsNoLaterRun
  simulation: caught
- name: i5_completion_starts_no_generation
  file: meta/state/generations.go
  text: '!request.Stored && '
  replacement: ''
  package: meta/state
  test: TestStoredRegistrationStartsNoGeneration
- name: i5_complete_stored_registration
  file: node/registration.go
  text: '|| stored.Registered'
  replacement: '|| true'
  package: testing/incident
  test: TestIncident35StoredRegistrationCompletesFirst
  simulation: caught
- name: i5_store_before_register
  file: node/registration.go
  text: 'n.identity.phase != phaseRegistering {'
  replacement: 'n.identity.phase != phaseRegistering && n.identity.phase != phaseStoring {'
  package: node
  test: TestRegistrationIsStoredBeforeItIsSent
  simulation: caught
- name: i5_witness_generation
  file: meta/recovery/survivor.go
  text: 'slices.Contains(record.WriteSet, evidence.Member)'
  replacement: 'slices.ContainsFunc(record.WriteSet, func(m model.Member) bool { return m.Node == evidence.Member.Node })'
  package: testing/incident
  test: TestIncident16NewGenerationIsNoSecondWitness
  simulation: caught
