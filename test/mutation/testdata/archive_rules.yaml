- name: sweep_dates_a_batch_by_its_successors
  file: storage/archive/sweep.go
  text: 'min(batches[index].StoredAt, batches[index+1].StoredAt)'
  replacement: 'batches[index].StoredAt'
  package: testing/incident
  test: TestJumpOfTheStoresClockStopsNoSweepAndExpiresNothing
