- name: archive_reads_batches_of_earlier_servers
  file: storage/archive/history.go
  text: 'writer.Ballot < previous.Last.Ballot'
  replacement: 'writer.Ballot < previous.WriterBallot'
  package: testing/incident
  test: TestFailoverHidesNoArchivedBatch
- name: repeated_restore_compares_positions
  file: meta/restore/archive.go
  text: 'a.checkRestoredPositions(request); err != nil'
  replacement: 'a.checkRestoredPositions(request); false'
  package: testing/incident
  test: TestRepeatedRestoreRefusesOtherPositions
- name: restore_source_donates_blocks
  file: node/archive_donor.go
  text: 'file.Ballot >= source.Fence'
  replacement: 'true'
  package: testing/incident
  test: TestRestoredClusterRepairsABlockFromItsSource
- name: batch_counts_only_for_served_partitions
  file: storage/archive/history.go
  text: 'index := slices.Index(header.Served, b.partition)'
  replacement: 'index := slices.Index(header.Served, b.partition); b.lastServed = header.getTime()'
  package: testing/incident
  test: TestRestoreReportsASuccessorThatNeverReachedTheStore
- name: last_upload_time_is_that_of_the_batch
  file: storage/archive/batch_order.go
  text: '= header.getTime()'
  replacement: '= batchTime{clusterTime: header.ClusterTime, wallTime: batch.StoredAt}'
  package: testing/incident
  test: TestModificationTimesChangeNoAnswerOfTheArchive
- name: restore_moves_only_forward
  file: meta/restore/archive.go
  text: 'requested.Position.Decree < restored.Decree'
  replacement: 'false'
  package: testing/incident
  test: TestRestoreOfAnExpiredPointMovesToALaterOneUnlessItHasAWrite
