- name: pruned_seal_is_marked
  file: meta/state/seals.go
  text: 'pruned = max(pruned, model.PrunedProven)'
  replacement: '_ = pruned'
  package: testing/incident
  test: TestIncident58ApprovalKeepsNoEntryThatAPrunedSealVoided
- name: pruned_approval_is_marked
  file: meta/state/seals.go
  text: '= model.PrunedApproved, approvedCount-1'
  replacement: '= model.PrunedProven, approvedCount-1'
  package: meta/state
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_mark_outlasts_subsumption
  file: meta/state/seals.go
  text: 'max(seal.Pruned, earlier.Pruned)'
  replacement: 'seal.Pruned'
  package: meta/state
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_entry_needs_commit
  file: model/seal.go
  text: ' && position.Decree <= committed'
  replacement: ''
  package: testing/incident
  test: TestIncident58CopyThatMissedPrunedSealsRejoinsWithoutItsVoidEntries
- name: pruned_seal_proves_its_ballot
  file: model/seal.go
  text: 'case position.Ballot == seal.Position.Ballot:'
  replacement: 'case false:'
  package: meta/state
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_evidence_is_clipped
  file: meta/recovery/survivor.go
  text: "\tsurvivor.clipUnprovenEntries(record)\n"
  replacement: ''
  package: meta/state
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_unbounded_tail
  file: node/replica/clip.go
  text: 'r.env.Identity.GetTail(r.tailEpoch) == model.TailUnbounded'
  replacement: 'false'
  package: node/replica
  test: TestLogThatEndsBeforeAPrunedSealKeepsItsCommittedEntries
- name: pruned_role_is_not_clipped
  file: node/replica/clip.go
  text: 'r.grant.Role != model.RoleNone || '
  replacement: ''
  package: node/replica
  test: TestCopyThatKeepsItsRoleIsNotClipped
- name: pruned_donor_is_checked
  file: node/replica/assembly.go
  text: ' && r.record.IsValid(reply.Last, reply.Committed)'
  replacement: ''
  package: node/replica
  test: TestAssemblerTakesOnlyProvenEntriesOfPrunedSeals
- name: raft_log_is_read_from_device
  file: meta/consensus/storage.go
  text: 'state.DiskID, readDurable)'
  replacement: 'state.DiskID, readCached)'
  package: meta/consensus
  test: TestIncident38EntriesAfterAFailedSyncAndARestartAreDurable
- name: raft_scrub_reads_device
  file: meta/consensus/frame_scan.go
  text: 'read = s.file.ReadDeviceAt'
  replacement: 'read = s.file.ReadAt'
  package: meta/consensus
  test: TestIncident39ScrubRewritesALogWithOneBadCopy
- name: raft_shortage_is_no_failure
  file: meta/consensus/member.go
  text: "\tif !isResourceShortage(err) {\n\t\tm.cancel"
  replacement: "\tif true {\n\t\tm.cancel"
  package: meta/consensus
  test: TestIncident43MemberWithoutDescriptorsWaitsAndIsNotDamaged
- name: raft_older_log
  file: meta/consensus/storage.go
  text: 'state.LogEnd) < 0:'
  replacement: 'state.LogEnd) < -1:'
  package: meta/consensus
  test: TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone
- name: raft_foreign_file
  file: meta/consensus/frame_scan.go
  text: ' && s.header.DiskID != diskID'
  replacement: ' && false'
  package: meta/consensus
  test: TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone
- name: raft_other_group
  file: meta/consensus/handshake.go
  text: ' && state.GroupID != received.GroupID'
  replacement: ' && false'
  package: meta/consensus
  test: TestIncident49IntactDiskNeverJoinsAGroupCreatedOnEmptyDirectories
- name: raft_run_answers_at_its_address
  file: meta/consensus/handshake.go
  text: 'if !m.isRecordable(status) || isRecorded() {'
  replacement: 'if true {'
  package: meta/consensus
  test: TestIncident50CopyOfAMemberIsRefusedAndEvictsNobody
- name: raft_later_log_campaigns_first
  file: meta/consensus/election.go
  text: 'time.Since(i.joinedAt) > electionTimeout'
  replacement: 'true'
  package: meta/consensus
  test: TestStartedMemberWithAnOlderLogDoesNotCampaignAtFirst
- name: raft_behind_is_not_ready
  file: meta/consensus/progress.go
  text: ' && m.machine.getApplied().Index >= required'
  replacement: ''
  package: meta/consensus
  test: TestIncident58MemberIsNotCurrentUntilItHasCaughtUp
- name: raft_log_from_before_a_short_run
  file: meta/consensus/log_store.go
  text: 'return s.state.raiseLogEnd(last)'
  replacement: 'return nil'
  package: meta/consensus
  test: TestIncident45LogFromBeforeAShortRunIsRecognised
- name: raft_older_log_behind_a_snapshot
  file: meta/consensus/snapshot_store.go
  text: 's.log.raiseOlderEnd(sink.position)'
  replacement: 's.log.raiseOlderEnd(position{})'
  package: meta/consensus
  test: TestIncident45LogFromBeforeAShortRunIsRecognised
- name: member_saves_a_rebuild_with_its_commit
  file: meta/consensus/commit_barrier.go
  text: 'm.recordUnappliedRebuilds(committed.Index)'
  replacement: ''
  package: meta/consensus
  test: TestRebuildIsSavedWithItsCommit
