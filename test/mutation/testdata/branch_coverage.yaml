- name: approval_covers_no_later_ballot
  file: meta/state/lineage.go
  text: ' && !isOpenedAfterSeal(record, other, position.Ballot)'
  replacement: ''
  package: meta
  test: TestApprovalCoversNoBallotThatAnotherBranchOpenedLater
