- name: leader_awaits_holders
  file: meta/commit/pipeline.go
  text: 'p.applyPendingEntries(p.tracker.IsReleased)'
  replacement: 'p.ApplyAllPendingEntries()'
  package: testing/incident
  test: TestLeaderActsOnNoEntryBeforeItsHoldersHaveIt
- name: new_leader_awaits_holders
  file: meta/commit/holders.go
  text: ' && p.tracker.MayAssign(p.GetNodeName(session.GetNode()), p.State.Applied)'
  replacement: ''
  package: testing/incident
  test: TestLeaderActsOnNoEntryBeforeItsHoldersHaveIt
- name: assignment_is_marked_unconfirmed
  file: meta/commit/pipeline.go
  text: '!p.IsConfirmed(assignment.Revision)'
  replacement: 'false'
  package: testing/incident
  test: TestUnconfirmedWriteSetServesReadsAndCommitsNothing
- name: unconfirmed_primary_commits_nothing
  file: node/replica/primary.go
  text: 'if r.env.IsUnconfirmed {'
  replacement: 'if false {'
  package: testing/incident
  test: TestUnconfirmedWriteSetServesReadsAndCommitsNothing
- name: unconfirmed_primary_refuses_writes
  file: node/replica/writes.go
  text: 'case r.env.IsUnconfirmed:'
  replacement: 'case false:'
  package: testing/incident
  test: TestUnconfirmedWriteSetServesReadsAndCommitsNothing
- name: unconfirmed_primary_tells_no_outcome
  file: node/replica/retries.go
  text: 'r.primary != nil && r.env.IsUnconfirmed'
  replacement: 'false'
  package: testing/incident
  test: TestUnconfirmedPrimaryTellsNoOutcome
- name: unconfirmed_backup_acknowledges_nothing
  file: node/replica/follower.go
  text: 'if r.env.IsUnconfirmed {'
  replacement: 'if false {'
  package: testing/incident
  test: TestBackupAcknowledgesNothingBeforeItKnowsTheConfirmation
- name: second_roster_entry_awaits_the_first
  file: meta/commit/roster.go
  text: ' || !p.IsConfirmed(p.State.RosterRevision)'
  replacement: ''
  package: testing/incident
  test: TestRosterChangesInTwoEntries
- name: roster_change_stops_no_write
  file: meta/commit/roster.go
  text: ' && p.CanConfirm(next)'
  replacement: ''
  package: testing/incident
  test: TestQuorumDoesNotRiseAboveTheUsableHolders
- name: replaced_disk_gets_a_snapshot
  file: meta/state/generations.go
  text: ' && s.Roster != nil'
  replacement: ' && false'
  package: testing/incident
  test: TestReplacedOrDeletedHeldLogGetsASnapshot
- name: deleted_held_log_is_a_loss
  file: node/holder/holder.go
  text: 'required.IsAfter(opened.catalog.Newest)'
  replacement: 'false'
  package: testing/incident
  test: TestReplacedOrDeletedHeldLogGetsASnapshot
- name: held_entry_contradicts_a_log
  file: node/lineage.go
  text: 'held.Confirmed), held.Newest'
  replacement: 'held.Confirmed), model.Revision{}'
  package: testing/incident
  test: TestHolderOfAnUnappliedEntryHaltsARestoredService
- name: holder_acknowledges_consecutive_entries
  file: meta/confirmation/tracker.go
  text: 'reply.After.IsAfter(model.GetLaterRevision(sender.synced, t.tail.getStart()))'
  replacement: 'false'
  package: meta/confirmation
  test: TestHolderThatMissedAnEntryConfirmsNoLaterOne
- name: replaced_run_is_no_holder
  file: meta/confirmation/tracker.go
  text: ' || reply.Run != sender.run'
  replacement: ''
  package: meta/confirmation
  test: TestAnswerOfAReplacedRunConfirmsNothing
- name: entry_needs_its_predecessor
  file: meta/confirmation/tracker.go
  text: 'len(t.tail.entries) > 0 && !t.tail.hasGap()'
  replacement: 'len(t.tail.entries) > 0'
  package: meta/confirmation
  test: TestOnlyASnapshotConfirmsEntriesThatTheLeaderLacks
- name: snapshot_needs_every_chunk
  file: meta/confirmation/snapshot.go
  text: 'reply.ChunkOffset > h.syncedOffset'
  replacement: 'false'
  package: meta/confirmation
  test: TestOnlyASnapshotConfirmsEntriesThatTheLeaderLacks
- name: unconfirmed_assignment_follows_its_entries
  file: meta/confirmation/tracker.go
  text: 't.holdsThrough(found, revision)'
  replacement: 'true'
  package: meta/confirmation
  test: TestWithoutAQuorumEveryUsableNodeIsAwaited
- name: holder_deletes_only_before_the_base
  file: node/holder/catalog.go
  text: 'base.IsAfter(held.Newest) && '
  replacement: ''
  package: node/holder
  test: TestLossIsListedUntilALaterSnapshotIsTheBase
- name: holder_confirms_what_it_deletes
  file: node/holder/catalog.go
  text: 'c.raiseConfirmed(base)'
  replacement: ''
  package: node/holder
  test: TestFullDiskKeepsTakingEntriesAndSnapshots
- name: held_loss_outlasts_an_earlier_base
  file: node/holder/catalog.go
  text: 'c.LossEnd.IsAfter(c.Base)'
  replacement: 'false'
  package: node/holder
  test: TestLossIsListedUntilALaterSnapshotIsTheBase
- name: lost_held_frame_is_no_torn_write
  file: node/holder/reader.go
  text: ' || sectors.hasFrameAfter(int(end/vfs.SectorSize))'
  replacement: ''
  package: node/holder
  test: TestLossIsListedUntilALaterSnapshotIsTheBase
- name: joint_roster_needs_both_sets
  file: model/roster.go
  text: '{&r.Current, r.Former}'
  replacement: '{&r.Current}'
  package: model
  test: TestJointRosterNeedsBothSets
- name: rack_counts_up_to_its_cap
  file: model/roster.go
  text: 's.RackCap == 0 || rackSizes[rack] <= s.RackCap'
  replacement: 'true'
  package: model
  test: TestCappedRackNeitherConfirmsNorPreventsAProof
- name: leaving_nodes_raise_no_quorum
  file: meta/commit/roster.go
  text: 'model.NewQuorumSet(staying,'
  replacement: 'model.NewQuorumSet(nodes,'
  package: testing/incident
  test: TestQuorumFallsBeforeDecommissionedNodesLoseTheirCopies
- name: default_quorum_rises_with_a_margin
  file: meta/commit/roster.go
  text: 'if slices.ContainsFunc(next.Nodes,'
  replacement: 'if len(next.Nodes) == 0 && slices.ContainsFunc(next.Nodes,'
  package: testing/incident
  test: TestDefaultQuorumRisesOnlyWhileAllNodesRun
- name: quorum_falls_without_a_majority
  file: meta/commit/roster.go
  text: 'min(next.Quorum, current.Quorum)'
  replacement: 'current.Quorum'
  package: testing/incident
  test: TestQuorumFallsWhileItsRackCapMustWait
- name: every_node_reserves_log_space
  file: node/holder/store.go
  text: '{ return s.catalog.FileCount <'
  replacement: '{ return len(s.catalog.Segments) > 0 && s.catalog.FileCount <'
  package: testing/incident
  test: TestFullDisksThatHeldNoEntryReplaceTheHolders
- name: pending_confirmation_is_no_rollback
  file: meta/registration/disk_check.go
  text: 'r.commits.IsPending(disk.Confirmed)'
  replacement: 'false'
  package: testing/incident
  test: TestConfirmationOfAPendingEntryIsNoRollback
