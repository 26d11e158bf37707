- name: unconfirmed_epoch_is_no_rollback
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Epoch = earlier.GetEntryEpoch()'
  replacement: ''
  package: testing/incident
  test: TestEntriesOfAnAbandonedRebuildHaltNothing
- name: unconfirmed_epoch_needs_the_possible_holders
  file: meta/registration/unconfirmed_epochs.go
  text: 'len(unheard) > 0 &&'
  replacement: 'len(unheard) < 0 &&'
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: unconfirmed_epoch_shows_what_it_continues
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Newest, earlier.LineageEnd = *first.ReportsFrom,'
  replacement: 'earlier.Newest, earlier.LineageEnd, _ = model.Revision{}, model.Revision{},'
  package: testing/incident
  test: TestUnconfirmedEpochHidesNoEarlierEntry
- name: unconfirmed_epoch_spares_the_best_copy
  file: meta/registration/unconfirmed_epochs.go
  text: 'r.dependsOnUnconfirmedDisks); index >= 0'
  replacement: 'r.dependsOnUnconfirmedDisks); index < -1'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses
- name: unconfirmed_epoch_spares_a_member
  file: meta/registration/unconfirmed_epochs.go
  text: 'hasUnconfirmedMember); index >= 0'
  replacement: 'hasUnconfirmedMember); index < -1'
  package: testing/incident
  test: TestUnconfirmedEpochKeepsTheOnlyWitness
- name: unconfirmed_epoch_needs_two_witnesses
  file: meta/registration/unconfirmed_epochs.go
  text: 'witnessCount >= 2'
  replacement: 'witnessCount >= 0'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses
- name: intact_disk_keeps_its_generation
  file: meta/registration/disk_check.go
  text: '; !r.continueRegisteredRun(request, disk) {'
  replacement: '; true {'
  package: testing/incident
  test: TestIntactDiskThatAProofHasNotHeardStaysAWitness
- name: intact_disk_has_only_own_copies
  file: meta/registration/foreign_disks.go
  text: 'isNeeded && !isOwn'
  replacement: 'isNeeded && !isOwn && false'
  package: testing/incident
  test: TestDiskWithAnOmittedSealIsNoWitness
- name: intact_disk_shows_the_end_of_its_run
  file: meta/registration/foreign_disks.go
  text: '= run, foreign.findRunEnd(run), false'
  replacement: '= run, request.LastRunEnd, false'
  package: testing/incident
  test: TestUnconfirmedEpochHidesNoShortLog
- name: identity_keeps_the_ends_of_earlier_runs
  file: node/identity.go
  text: 'identity.RunEnds = addRunEnd(stored)'
  replacement: ''
  package: testing/incident
  test: TestIntactDiskThatAProofHasNotHeardStaysAWitness
- name: suspended_record_changes_no_copy
  file: model/lineage.go
  text: 'return record.IsSuspended() && !record.Sealed'
  replacement: 'return false && !record.Sealed'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoMemberOfAWriteSet
- name: dispute_outlasts_the_leader
  file: meta/registration/registrar.go
  text: 'r.loadDisputes()'
  replacement: ''
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: dispute_outlasts_the_disk
  file: meta/registration/promises.go
  text: ' && r.disputeKinds[name] == metastate.DisputePromise'
  replacement: ''
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: dispute_permits_a_rebuild
  file: meta/restore/metadata.go
  text: 'cmp.Or(m.State.Rollback, m.GetDisputeAlarm())'
  replacement: 'cmp.Or(m.State.Rollback)'
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: approval_needs_holders
  file: meta/lossapproval/approver.go
  text: '!a.commits.CanHoldApproval()'
  replacement: 'false'
  package: testing/incident
  test: TestProvenRebuildUndoesNoApproval
- name: unheld_approval_is_not_assigned
  file: meta/commit/holders.go
  text: '!p.mayOmitApproval(p.GetNodeName(session.GetNode())) &&'
  replacement: ''
  package: testing/incident
  test: TestProvenRebuildUndoesNoDeletionOfABlock
- name: held_approval_is_stored
  file: meta/commit/roster.go
  text: 'command.HeldApproval = new(p.State.UnheldApproval)'
  replacement: ''
  package: testing/incident
  test: TestProvenRebuildUndoesNoApproval
- name: proof_reads_the_archive_for_decommissioned_nodes
  file: meta/reconstruction/decision.go
  text: 'result.problem = api.ProblemArchivedRebuild'
  replacement: ''
  package: testing/incident
  test: TestProofOmitsNoArchivedRebuildOfDecommissionedNodes
- name: repetition_keeps_open_reports
  file: meta/report/own_ballots.go
  text: ' && rebuild.ReportsFrom == nil {'
  replacement: ' {'
  package: testing/incident
  test: TestRepeatedRebuildKeepsTheOwnBallotsOfAnApprovedReport
- name: omitted_runs_cost_no_generation
  file: meta/registration/foreign_disks.go
  text: '!isKnown || request.LastRun == 0 ||'
  replacement: 'true || !isKnown || request.LastRun == 0 ||'
  package: testing/incident
  test: TestDiskWithOmittedRegistrationsStaysAWitness
- name: deletion_needs_a_quorum
  file: meta/planner/serving_deletion.go
  text: '!p.MayRecordDeletion()'
  replacement: 'false'
  package: testing/incident
  test: TestDelayedDeletionDestroysNothing
- name: deleted_block_is_not_pending
  file: meta/diagnosis/pending_approval.go
  text: 'found.Record.ListApprovalsWithoutDeletion()'
  replacement: 'found.Record.AcceptedBlocks'
  package: testing/incident
  test: TestDiagnosisCallsNoDeletedBlockRepairable
- name: unheld_deletion_is_not_assigned
  file: meta/state/held_log.go
  text: 'len(next.Deletions) > 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestProvenRebuildUndoesNoDeletionOfABlock
- name: approval_needs_a_running_node
  file: meta/commit/approvals.go
  text: 'if len(readers) == 0 {'
  replacement: 'if false {'
  package: testing/incident
  test: TestApprovalWithoutARunningNodeIsRefused
- name: withheld_approval_blames_no_node
  file: meta/leader.go
  text: ' && !l.commits.IsWithholdingApproval()'
  replacement: ''
  package: testing/incident
  test: TestApprovalOfOneHolderIsNotServed
- name: last_attempt_needs_a_confirmation
  file: node/approval/applier.go
  text: 'a.replica.IsAssignmentUnconfirmed():'
  replacement: 'false:'
  package: testing/incident
  test: TestCopyThatCompletesTheQuorumRepairsAnApprovedBlock
- name: deletion_request_needs_a_confirmation
  file: node/approval/archive_check.go
  text: 'a.replica.IsAssignmentUnconfirmed():'
  replacement: 'false:'
  package: testing/incident
  test: TestQuorumThatIsLostDuringTheLastAttemptRepeatsIt
- name: confirmed_deletion_is_recorded_at_once
  file: meta/leader.go
  text: 'l.commits.RecordConfirmedApproval()'
  replacement: ''
  package: testing/incident
  test: TestLoneSurvivorReadsAfterACrashThatFollowsADeletion
