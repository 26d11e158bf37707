- name: approval_covers_no_later_ballot
  file: meta/state/lineage.go
  text: ' && !isOpenedAfterSeal(record, other, position.Ballot)'
  replacement: ''
  package: meta
  test: TestApprovalCoversNoBallotThatAnotherBranchOpenedLater
- name: common_leadership_follows_the_named_entry
  file: meta/restore_images.go
  text: '!named.IsAfter(seen) && '
  replacement: ''
  package: meta
  test: TestOnlyALaterRevisionOfACommonLeadershipExcusesARun
- name: inherited_approval_covers_no_committed_write
  file: meta/state/lineage.go
  text: 'committed <= bound'
  replacement: 'bound <= bound'
  package: meta/state
  test: TestInheritedApprovalExcusesOnlyUncommittedEntriesOfItsBranch
- name: own_ballots_excuse_no_later_write
  file: tools/history/loss.go
  text: 'return ballot < rebuildBallot'
  replacement: 'return true'
  package: tools/history
  test: TestSavedReportToleratesAnUnlistedBallotOnlyOfAnOmittedBranch
