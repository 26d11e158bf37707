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
