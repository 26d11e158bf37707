- name: lineage_ballot_gap_is_random
  file: model/ballots.go
  text: 'Ballot(stamp)%maxGap'
  replacement: 'min(0, maxGap)'
  package: testing/incident
  test: TestKeyLookupMatchesWritesOfAnotherRestore
