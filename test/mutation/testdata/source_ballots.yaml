- name: lookup_doubts_a_ballot_that_the_source_lacks
  file: operator/triage/keys.go
  text: 'case len(history.SourceBallots) > 0 &&'
  replacement: 'case false &&'
  package: testing/incident
  test: TestKeyLookupMatchesAForeignBallotBetweenThoseOfARestoredHistory
