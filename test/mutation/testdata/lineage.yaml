- name: lineage_ballot_gap_is_random
  file: model/ballots.go
  text: 'Ballot(stamp)%maxGap'
  replacement: 'min(0, maxGap)'
  package: testing/incident
  test: TestKeyLookupMatchesWritesOfAnotherRestore
- name: lineage_saved_report_ends_at_a_later_rebuild
  file: tools/history/loss.go
  text: 'b.lineage.RebuildBallot == rebuildBallot'
  replacement: 'true'
  package: tools/history
  test: TestSavedReportToleratesAnUnlistedBallotOnlyOfAnOmittedBranch
- name: lineage_foreign_write_is_not_replayed
  file: operator/replay/send.go
  text: 'write.isForeign() || slices.ContainsFunc(write.versions, (*candidate).isForeign)'
  replacement: 'false'
  package: operator/replay
  test: TestWriteOfAnotherBranchIsNeverReplayed
- name: lineage_revision_needs_its_stamp
  file: model/lineage.go
  text: 'held.Stamp == revision.Stamp'
  replacement: 'true'
  package: model
  test: TestLineageContainsExactlyItsRevisionsAndBallots
- name: lineage_confirmed_revision_contradicts
  file: model/disk_revisions.go
  text: 'revision == disk.Confirmed ||'
  replacement: ''
  package: model
  test: TestDiskContradictsALogThatLacksARevisionOnWhichWritesDepend
- name: lineage_report_excuses_no_earlier_fork
  file: model/lineage.go
  text: '!rebuild.ReportsFrom.IsAfter(fork)'
  replacement: 'true'
  package: model
  test: TestForcedRebuildExcusesOnlyTheForksThatItHasReported
- name: lineage_side_file_is_newer
  file: node/lineagelog/lineagelog.go
  text: 'lsn >= l.lastLSN &&'
  replacement: ''
  package: node/lineagelog
  test: TestReplayIgnoresRecordsThatAreOlderThanTheSideFile
