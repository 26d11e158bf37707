- name: approval_covers_no_later_ballot
  file: meta/state/lineage.go
  text: ' && !isOpenedAfterSeal(record, other, position.Ballot)'
  replacement: ''
  package: meta
  test: TestApprovalCoversNoBallotThatAnotherBranchOpenedLater
- name: possible_prefix_ranks_lower
  file: meta/restore_branches.go
  text: '!b.mayBePrefixOfOther(),'
  replacement: 'true,'
  package: testing/incident
  test: TestRebuildKeepsTheBranchThatHasPrunedTheCommonSeal
- name: later_write_precedes_no_approval
  file: meta/restore_branches.go
  text: ' && !h.contradictsApproval(later.record)'
  replacement: ''
  package: testing/incident
  test: TestSecondRebuildReportsTheWritesThatFollowAnApproval
- name: approval_covers_no_later_write
  file: meta/restore_branches.go
  text: '!h.hasEntryAfterApproval(head.record)'
  replacement: 'true'
  package: testing/incident
  test: TestSecondRebuildReportsTheWritesThatFollowAnApproval
- name: returned_disk_reports_later_writes
  file: meta/restore_returned_disk.go
  text: '!l.reportWritesAfterApprovals(session.node, dump)'
  replacement: 'false'
  package: testing/incident
  test: TestReturnedDiskReportsTheWritesThatFollowAnApproval
- name: approval_time_outlasts_subsumption
  file: meta/state/seals.go
  text: 'cmp.Or(seal.ApprovalTime, earlier.ApprovalTime)'
  replacement: 'cmp.Or(seal.ApprovalTime)'
  package: testing/incident
  test: TestReturnedDiskReportsTheWritesThatFollowAnApproval
- name: adopted_approval_covers_no_later_write
  file: meta/state/restore_record.go
  text: 'unheard.listEntriesAfterApproval(later, current)'
  replacement: 'nil'
  package: testing/incident
  test: TestReturnedApprovalCoversNoLaterWriteOfTheHeardDisks
- name: forgotten_run_needs_a_common_leadership
  file: meta/restore_images.go
  text: 'return len(leaderships) > 0 &&'
  replacement: 'return false &&'
  package: testing/incident
  test: TestRebuildFindsImagesThatListOnlyRunsOfTheRestoredBranch
- name: common_leadership_follows_the_named_entry
  file: meta/restore_images.go
  text: '!named.IsAfter(seen) && '
  replacement: ''
  package: meta
  test: TestOnlyALaterRevisionOfACommonLeadershipExcusesARun
- name: common_leadership_excuses_a_forgotten_run
  file: node/registration.go
  text: 's.leaderships = addLeadership(s.leaderships, revision)'
  replacement: ''
  package: testing/incident
  test: TestRebuildHearsOftenRestartedPeersOfANodeThatWasOff
- name: inherited_approval_contradicts_no_voided_write
  file: meta/state/lineage.go
  text: 'seal != nil && committed <= bound'
  replacement: 'false && committed <= bound'
  package: testing/incident
  test: TestRebuildKeepsASealThatHasInheritedAnApproval
- name: inherited_approval_covers_no_committed_write
  file: meta/state/lineage.go
  text: 'committed <= bound'
  replacement: 'bound <= bound'
  package: meta/state
  test: TestInheritedApprovalExcusesOnlyUncommittedEntriesOfItsBranch
- name: own_ballots_excuse_no_later_write
  file: tools/history/loss.go
  text: 'write.Call > b.ownBallotsEnd'
  replacement: 'false'
  package: tools/history
  test: TestOwnBallotsTolerateNoLossOfAWriteAfterTheApproval
