- name: ttl_omits_outage_drift
  file: node/replica/expiry.go
  text: 'r.env.GetExpiryStart()'
  replacement: 'r.env.EstimateClusterTime()'
  package: testing/incident
  test: TestMetadataOutageDoesNotLengthenATTLThatIsSetDuringIt
- name: loss_horizon_omits_failovers
  file: node/replica/receipts.go
  text: 'ballot = min(ballot, since)'
  replacement: ''
  package: testing/incident
  test: TestFailoverInTheFirstWriteAfterAnApprovalHasAKnownOutcome
- name: diverged_table_is_replaced
  file: node/replica/replica.go
  text: 'r.maybeReplaceDivergedTables()'
  replacement: ''
  package: testing/incident
  test: TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave
