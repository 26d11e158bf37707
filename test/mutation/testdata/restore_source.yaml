- name: restore_keeps_approved_entries_lost
  file: meta/state/archived_record.go
  text: 'max(next.LostThrough, lost.Last)'
  replacement: '0'
  package: testing/incident
  test: TestRestoreOmitsAnEntryWhoseLossWasApproved
- name: restore_fences_every_ballot_of_its_source
  file: model/archive.go
  text: 'true, ^Ballot(0)'
  replacement: 'true, s.Fence'
  package: model
  test: TestSourceRecordVoidsWhatTheSourceWritesAtAnyLaterBallot
- name: assembler_tries_both_archives
  file: node/replica/archive.go
  text: '!state.usesOtherArchive'
  replacement: 'false'
  package: testing/incident
  test: TestRestoredPartitionRecoversFromEitherArchive
- name: damaged_end_of_the_archive_is_a_gap
  file: storage/archive/index.go
  text: 'listedEnd: found.getEnd(), '
  replacement: ''
  package: testing/incident
  test: TestRestoreReportsACorruptLastSegmentAsAGap
- name: restore_needs_a_witness_of_each_partition
  file: meta/restore/archive.go
  text: 'cmp.Or(err, a.checkRecordsEmpty())'
  replacement: 'cmp.Or(err)'
  package: testing/incident
  test: TestRestoreRefusesAClusterThatHasLostItsWrites
- name: entries_ignore_a_wrong_wall_clock
  file: node/cluster_time.go
  text: 'return int64(median)'
  replacement: 'return int64(own)'
  package: testing/incident
  test: TestWrongWallClockDoesNotMoveTheRestorePoint
