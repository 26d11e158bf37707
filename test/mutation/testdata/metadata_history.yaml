# Guards against a metadata history that was rolled back or has branched.
- name: history_leadership_ends_with_its_last_command
  file: meta/state/state.go
  text: 'Index: s.Applied.Index + 1, Stamp'
  replacement: 'Index: revision.Index, Stamp'
  package: meta/state
  test: TestLogLacksLostEntriesAtTheIndexesOfAnElection
- name: history_logs_decide_between_branches
  file: meta/restore_branches.go
  text: '!metastate.ExcludesWithoutApproval(later.record, h.settled)'
  replacement: 'true'
  package: meta
  test: TestSealOfAStaleCopyIsAnotherBranch
- name: history_entry_of_the_whole_write_set_is_settled
  file: meta/restore_branches.go
  text: 'end.Decree > held.settled.Decree'
  replacement: 'false'
  package: meta
  test: TestSealOfAStaleCopyIsAnotherBranch
- name: history_second_branch_is_reported
  file: meta/restore_branches.go
  text: '!held.isCoveredBy(head)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildReportsTheWritesOfASecondBranch
- name: history_ballot_needs_common_seals
  file: meta/state/lineage.go
  text: '!sharesBallot(record, other, position.Ballot, isOtherRestored)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildReportsTheWritesOfASecondBranch
- name: history_image_lacks_a_run
  file: meta/restore_images.go
  text: 'dumps[grant.Node].Generation <= grant.Generation'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildFindsAnImageByItsMissingRun
- name: history_image_lacks_a_ballot
  file: meta/restore_images.go
  text: 'len(nodes) < 2 && !isVerified'
  replacement: 'true'
  package: testing/incident
  test: TestRebuildFindsImagesOfTheCurrentRunsByTheirBallot
- name: history_returned_image_lacks_its_grant
  file: meta/restore_returned_disk.go
  text: ' && returned.record.Epoch >= holder.Since'
  replacement: ''
  package: testing/incident
  test: TestReturnedImageOfTheCurrentRunLacksItsGrant
- name: history_returned_record_keeps_committed_entries
  file: meta/restore_returned_disk.go
  text: '!record.IsVoid(committed) ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestReturnedDiskDoesNotImposeTheSealOfAStaleCopy
- name: history_abandoned_branch_goes_to_quarantine
  file: node/replica/clip.go
  text: 'case r.isOnAbandonedBranch(previous):'
  replacement: 'case false:'
  package: testing/incident
  test: TestRebuildReportsTheWritesOfASecondBranch
- name: history_handshake_compares_commits
  file: meta/consensus/fork.go
  text: 'isComparable && (status.IsForked || m.hasOtherHistory(status))'
  replacement: 'isComparable && false'
  package: meta/consensus
  test: TestIntactMemberStopsARestoredMajority
- name: history_append_keeps_commits
  file: meta/consensus/inbound.go
  text: ' || i.replacesCommitted(request)'
  replacement: ''
  package: meta/consensus
  test: TestAppendNeverReplacesACommittedEntry
- name: history_runs_are_compared_before_members
  file: meta/consensus/handshake.go
  text: '|| hasSameMembers && !slices'
  replacement: '|| !hasSameMembers || !slices'
  package: meta/consensus
  test: TestMembersFromBeforeTheGrowthAreStale
- name: history_clone_withholds_addresses
  file: meta/addresses.go
  text: 'return !s.addresses.isOwnIndex(s.state.GetNode(address.Node).Index)'
  replacement: 'return false'
  package: meta
  test: TestCloneHandsOutNoAddressOfTheOriginal
- name: history_command_awaits_its_entry
  file: meta/operations.go
  text: 'l.appliedCount >= requiredCount &&'
  replacement: 'requiredCount >= 0 &&'
  package: meta
  test: TestDecommissionWaitsForItsOwnEntry
- name: history_whole_write_set_ends_its_branch
  file: meta/restore_branches.go
  text: '!held.isUnsucceeded(copies, definition)'
  replacement: 'true'
  package: meta
  test: TestSealOfAStaleCopyIsAnotherBranch
- name: history_member_with_lost_records_is_missing
  file: meta/restore_branches.go
  text: 'h.log.Tail != model.TailUnbounded'
  replacement: 'true'
  package: meta
  test: TestMemberThatHasLostLogRecordsMayHideALaterWriteSet
- name: history_returned_disk_disproves_images
  file: meta/restore_returned_disk.go
  text: 'l.findDisprovedDisks(held)'
  replacement: 'l.findDisprovedDisks(nil)'
  package: testing/incident
  test: TestReturnedDiskShowsAGrantThatImagesOfTheCurrentRunsLack
- name: history_append_follows_the_name
  file: meta/consensus/log_store.go
  text: ' || info.Inode != s.inode'
  replacement: ''
  package: meta/consensus
  test: TestAppendFollowsTheNameOfTheLog
- name: history_member_needs_its_generation
  file: meta/restore_branches.go
  text: ' && h.log.Member.Generation == member.Generation'
  replacement: ''
  package: meta
  test: TestMemberThatHasLostLogRecordsMayHideALaterWriteSet
- name: history_replacement_disk_is_unheard
  file: meta/restore_images.go
  text: 'return !hasEntry && !isMember &&'
  replacement: 'return false && !hasEntry && !isMember &&'
  package: meta
  test: TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer
- name: history_member_needs_a_heard_peer
  file: meta/state/restore_record.go
  text: ' || u.hasUncheckedMember(record)'
  replacement: ''
  package: testing/incident
  test: TestRebuildProvesNothingFromDisksThatOnlyAGoneNodeCouldExpose
- name: history_exposed_image_withdraws_proofs
  file: meta/restore_heard_disks.go
  text: 'l.halted || !disk.IsUnreportedImage()'
  replacement: 'true'
  package: testing/incident
  test: TestReturnedDiskStopsThePartitionsThatImagesHaveProven
- name: history_returned_disk_exposes_a_missing_run
  file: meta/restore_heard_disks.go
  text: 'found && lacksRun && isUnseen'
  replacement: 'found && lacksRun && isUnseen && false'
  package: testing/incident
  test: TestReturnedDiskExposesAnImageByItsMissingRun
- name: history_stale_disk_exposes_no_image
  file: meta/restore_heard_disks.go
  text: 'record.Revision.IsAfter(disk.Newest) ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestStaleReturnedDiskStopsNoPartition
- name: history_returned_disk_exposes_a_missing_ballot
  file: meta/restore_heard_disks.go
  text: '!mayBeOneLyingDisk(withoutBallot, isVerified)'
  replacement: 'false'
  package: testing/incident
  test: TestReturnedDiskExposesImagesByTheirMissingBallot
- name: history_lost_record_exposes_an_image
  file: meta/restore_heard_disks.go
  text: '!unheard.HaltedLog.Contains(record.Revision)'
  replacement: 'false'
  package: testing/incident
  test: TestReturnedDiskExposesAnImageByItsMissingRun
- name: history_commit_is_saved_before_it_is_applied
  file: meta/consensus/machine.go
  text: ' && leading.barrier.awaitSaves(getPosition(entry))'
  replacement: ''
  package: meta/consensus
  test: TestCommitJustBeforeAPowerCutRevealsARestore
- name: former_run_outlasts_a_drop
  file: meta/plan.go
  text: 'l.state.ListFormerRuns(record, next, committed)'
  replacement: 'nil; _ = committed'
  package: testing/incident
  test: TestRebuildFindsTheImageOfADroppedNode
- name: former_run_of_a_lost_branch
  file: meta/restore_images.go
  text: 'return isLost //'
  replacement: 'return false //'
  package: testing/incident
  test: TestRebuildFindsADroppedImageThatARestoredServiceHasRegistered
- name: former_run_on_a_returned_disk
  file: meta/restore_heard_disks.go
  text: 'found && predatesFormerRun'
  replacement: 'found && false && predatesFormerRun'
  package: testing/incident
  test: TestReturnedDiskExposesTheImageOfADroppedNode
- name: former_run_of_a_gone_node
  file: meta/restore_images.go
  text: 'former.Run, former.Registration, former.Registration,'
  replacement: '0, former.Registration, former.Registration,'
  package: testing/incident
  test: TestReturnedImageOfADroppedNodeStaysUnheard
- name: former_run_may_be_forgotten
  file: meta/restore_images.go
  text: 'former.Registration.IsAfter(disk.Newest)'
  replacement: 'true'
  package: testing/incident
  test: TestRebuildHearsADroppedNodeAfterACrashLoop
- name: former_run_of_a_substitute
  file: meta/restore_images.go
  text: '|| endsItsGeneration {'
  replacement: '|| endsItsGeneration && false {'
  package: testing/incident
  test: TestRebuildHearsAnIntactDiskWhoseSubstituteWasDropped
- name: former_run_of_a_crash_loop
  file: node/dump.go
  text: '= stored.EarlierRuns'
  replacement: '= nil'
  package: testing/incident
  test: TestRebuildHearsADroppedNodeAfterACrashLoop
- name: former_run_outlasts_a_rebuild
  file: meta/state/former_runs.go
  text: 'runs = append(slices.Clip(runs), former)'
  replacement: 'continue'
  package: testing/incident
  test: TestEarlierRebuildErasesTheRunThatExposesAnImage
- name: known_run_outlasts_a_rebuild
  file: meta/state/former_runs.go
  text: 'newest.Run == 0'
  replacement: 'true'
  package: testing/incident
  test: TestSecondRebuildKnowsTheRunThatTheFirstHaltedServiceRegistered
- name: exposed_image_claims_its_old_generation
  file: meta/restore_images.go
  text: 'claimed != 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestSecondRebuildReportsTheWritesThatGoneImagesLack
- name: other_branch_excuses_no_recent_run
  file: meta/restore_images.go
  text: 'forgottenThrough.Term != 0 &&'
  replacement: 'false &&'
  package: meta
  test: TestDiskWithoutLeadershipsMustListARecentRun
- name: grant_of_another_branch_exposes_an_image
  file: meta/restore_images.go
  text: 'named = held.listNamedRuns()'
  replacement: '_ = named'
  package: testing/incident
  test: TestRebuildOnEmptiedMembersFindsImagesWithLaterRevisions
- name: former_member_keeps_its_commit
  file: meta/state/former_runs.go
  text: 'stored.Ballot, stored.Decree = former.Ballot, former.Decree'
  replacement: 'continue'
  package: testing/incident
  test: TestRebuildFindsImagesOfTheLastRunsByTheirMissingCommits
- name: short_members_are_images
  file: meta/restore_images.go
  text: 'len(nodes) == 1'
  replacement: 'true'
  package: testing/incident
  test: TestRebuildFindsImagesOfTheLastRunsByTheirMissingCommits
