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
- name: clone_notices_another_leader
  file: storage/archive/clones.go
  text: '&& !other.Contains(start)'
  replacement: '&& !other.Contains(start) && false'
  package: testing/incident
  test: TestCloneDoesNotTakeOverTheArchive
- name: clone_notices_a_later_metadata_entry
  file: storage/archive/clones.go
  text: 'end.revision.Index > ended.LastIndex'
  replacement: 'false'
  package: testing/incident
  test: TestCloneDoesNotTakeOverTheArchive
- name: clone_voids_no_archived_entry
  file: storage/archive/clones.go
  text: '(record.IsValid(end, 0) ||'
  replacement: '(true ||'
  package: testing/incident
  test: TestCloneDoesNotTakeOverTheArchive
- name: approved_seal_needs_no_server
  file: node/archiver/archiver.go
  text: 'a.uploadApprovedSeals(replicas)'
  replacement: ''
  package: testing/incident
  test: TestApprovalReachesTheArchiveWithOrWithoutAServer
- name: sync_awaits_no_void_entry
  file: node/archiver/backlog.go
  text: 'if isItemVoid(&item, replicas) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestSyncDoesNotAwaitAbandonedEntries
- name: clone_stores_no_batch
  file: node/archiver/batch.go
  text: 'if errors.Is(branchErr, archive.ErrCloned) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestCloneDoesNotTakeOverTheArchive
