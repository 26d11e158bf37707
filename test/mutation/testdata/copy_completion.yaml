# Guards that let a copy finish within its throttle.
- name: pause_spares_a_long_catch_up
  file: node/replica/tables.go
  text: 'return transfer.LongCatchUp'
  replacement: 'return transfer.Rebuild'
  package: testing/incident
  test: TestPauseSparesAReturningCopyThatIsFarBehind
- name: pause_stops_new_copies
  file: storage/transfer/fetch.go
  text: 'return b.IsPaused &&'
  replacement: 'return false &&'
  package: testing/incident
  test: TestPauseOutlivesTheLeaderAndSparesAReturningCopy
