- name: own_ballots_excuse_no_later_write
  file: tools/history/loss.go
  text: 'return ballot < rebuildBallot'
  replacement: 'return true'
  package: tools/history
  test: TestSavedReportToleratesAnUnlistedBallotOnlyOfAnOmittedBranch
