- name: ttl_omits_outage_drift
  file: kv/expiry.go
  text: 'e.Clock.GetExpiryStart()'
  replacement: 'e.Clock.EstimateClusterTime()'
  package: testing/incident
  test: TestMetadataOutageDoesNotLengthenATTLThatIsSetDuringIt
- name: loss_horizon_omits_failovers
  file: node/receipts/receipts.go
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
- name: older_leader_refuses_missing_command
  file: operator/admin/client.go
  text: 'response.StatusCode == http.StatusNotFound && path != api.PathStatus'
  replacement: 'false'
  package: operator/admin
  test: TestOnlyAnOlderLeaderRefusesACommandThatItLacks
