- name: sweep_dates_a_batch_by_its_successors
  file: storage/archive/sweep.go
  text: 'min(batches[index].StoredAt, batches[index+1].StoredAt)'
  replacement: 'batches[index].StoredAt'
  package: testing/incident
  test: TestJumpOfTheStoresClockStopsNoSweepAndExpiresNothing
- name: sync_replaces_the_lineage
  file: node/archiver/audit.go
  text: 'syncGeneration > a.checkedGeneration'
  replacement: 'false'
  package: testing/incident
  test: TestVerifyFindsADamagedLineageAndASyncReplacesIt
