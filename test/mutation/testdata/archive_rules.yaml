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
- name: repeated_restore_fails_after_a_write
  file: meta/restore/archive.go
  text: 'a.checkCopiesUnwritten(done)'
  replacement: 'done(nil)'
  package: testing/incident
  test: TestRepeatedRestoreFailsOnlyAfterAWrite
- name: checkpoint_remembers_a_write_after_a_restore
  file: node/replica/own_writes.go
  text: 'marked.OwnWriteFence = source.Fence'
  replacement: 'marked.OwnWriteFence = 0'
  package: testing/incident
  test: TestRepeatedRestoreFailsOnlyAfterAWrite
