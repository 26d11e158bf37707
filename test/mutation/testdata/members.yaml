- name: pruned_seal_is_marked
  file: meta/seals.go
  text: 'pruned = max(pruned, proto.PrunedProven)'
  replacement: '_ = pruned'
  package: incident
  test: TestIncident58ApprovalKeepsNoEntryThatAPrunedSealVoided
- name: pruned_approval_is_marked
  file: meta/seals.go
  text: '= proto.PrunedApproved, approvedCount-1'
  replacement: '= proto.PrunedProven, approvedCount-1'
  package: meta
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_mark_outlasts_subsumption
  file: meta/seals.go
  text: 'max(seal.Pruned, earlier.Pruned)'
  replacement: 'seal.Pruned'
  package: meta
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_entry_needs_commit
  file: proto/seal.go
  text: ' && position.Decree <= committed'
  replacement: ''
  package: incident
  test: TestIncident58CopyThatMissedPrunedSealsRejoinsWithoutItsVoidEntries
- name: pruned_seal_proves_its_ballot
  file: proto/seal.go
  text: 'case position.Ballot == seal.Position.Ballot:'
  replacement: 'case false:'
  package: meta
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_evidence_is_clipped
  file: recovery/survivor.go
  text: "\tsurvivor.clipUnprovenEntries(record)\n"
  replacement: ''
  package: meta
  test: TestIncident58PruningNeitherRevivesVoidEntriesNorCutsCurrentCopies
- name: pruned_unbounded_tail
  file: replica/clip.go
  text: 'r.env.Identity.GetTail(r.tailEpoch) == proto.TailUnbounded'
  replacement: 'false'
  package: replica
  test: TestLogThatEndsBeforeAPrunedSealKeepsItsCommittedEntries
- name: pruned_role_is_not_clipped
  file: replica/clip.go
  text: 'r.grant.Role != proto.RoleNone || '
  replacement: ''
  package: replica
  test: TestCopyThatKeepsItsRoleIsNotClipped
- name: pruned_donor_is_checked
  file: replica/assembly.go
  text: ' && r.record.IsValid(reply.Last, reply.Committed)'
  replacement: ''
  package: replica
  test: TestAssemblerTakesOnlyProvenEntriesOfPrunedSeals
- name: raft_log_is_read_from_device
  file: consensus/storage.go
  text: 'state.DiskID, readDurable)'
  replacement: 'state.DiskID, readCached)'
  package: consensus
  test: TestIncident38EntriesAfterAFailedSyncAndARestartAreDurable
- name: raft_scrub_reads_device
  file: consensus/frame_scan.go
  text: 'read = s.file.ReadDeviceAt'
  replacement: 'read = s.file.ReadAt'
  package: consensus
  test: TestIncident39ScrubRewritesALogWithOneBadCopy
- name: raft_shortage_is_no_failure
  file: consensus/member.go
  text: "\tif !isResourceShortage(err) {\n\t\tm.cancel"
  replacement: "\tif true {\n\t\tm.cancel"
  package: consensus
  test: TestIncident43MemberWithoutDescriptorsWaitsAndIsNotDamaged
- name: raft_older_log
  file: consensus/storage.go
  text: 'state.LogEnd) < 0:'
  replacement: 'state.LogEnd) < -1:'
  package: consensus
  test: TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone
- name: raft_foreign_file
  file: consensus/frame_scan.go
  text: ' && s.header.DiskID != diskID'
  replacement: ' && false'
  package: consensus
  test: TestIncident45MistakesOnMembersLoseNothingAndCanBeUndone
- name: raft_other_group
  file: consensus/handshake.go
  text: ' && state.GroupID != received.GroupID'
  replacement: ' && false'
  package: consensus
  test: TestIncident49IntactDiskNeverJoinsAGroupCreatedOnEmptyDirectories
- name: raft_run_answers_at_its_address
  file: consensus/handshake.go
  text: 'if !m.isRecordable(status) || isRecorded() {'
  replacement: 'if true {'
  package: consensus
  test: TestIncident50CopyOfAMemberIsRefusedAndEvictsNobody
- name: raft_later_log_campaigns_first
  file: consensus/election.go
  text: 'time.Since(i.joinedAt) > electionTimeout'
  replacement: 'true'
  package: consensus
  test: TestStartedMemberWithAnOlderLogDoesNotCampaignAtFirst
- name: raft_behind_is_not_ready
  file: consensus/progress.go
  text: ' && m.machine.getApplied().Index >= required'
  replacement: ''
  package: consensus
  test: TestIncident58MemberIsNotCurrentUntilItHasCaughtUp
- name: raft_log_from_before_a_short_run
  file: consensus/log_store.go
  text: 'return s.state.raiseLogEnd(last)'
  replacement: 'return nil'
  package: consensus
  test: TestIncident45LogFromBeforeAShortRunIsRecognised
- name: raft_older_log_behind_a_snapshot
  file: consensus/snapshot_store.go
  text: 's.log.raiseOlderEnd(sink.position)'
  replacement: 's.log.raiseOlderEnd(position{})'
  package: consensus
  test: TestIncident45LogFromBeforeAShortRunIsRecognised
