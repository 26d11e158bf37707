- name: unregistered_run_appends_nothing
  file: node/stop.go
  text: 'state.current.Registered && '
  replacement: ''
  package: testing/incident
  test: TestCleanStopDoesNotRestoreAShortLog
- name: mark_of_another_run_is_kept
  file: server/mark.go
  text: 'displaced != 0 && '
  replacement: 'false && '
  package: server
  test: TestMarkOfEveryRunOutlastsLaterRuns
- name: known_end_is_never_lowered
  file: node/identity.go
  text: 'max(endLSN, stored.ShortLSN)'
  replacement: 'endLSN'
  package: testing/incident
  test: TestSecondShortStartDoesNotLowerTheKnownEnd
- name: log_needs_the_logged_run
  file: node/disk_state.go
  text: 'f.lacksLoggedRun() && '
  replacement: 'false && '
  package: testing/incident
  test: TestLongerLogWithoutTheLastRunIsRefused
- name: older_marker_excuses_no_file
  file: node/disk_state.go
  text: 'scan.ReplaceExpectation(f.expected)'
  replacement: ''
  package: testing/incident
  test: TestMarkerOfAnOlderIdentityExcusesNoMissingSegment
- name: short_log_has_no_generation
  file: node/identity.go
  text: 'identity.Generation = 0 //'
  replacement: '//'
  package: testing/incident
  test: TestShortLogWithoutARegisteredRunIsUnheard
- name: commit_checks_the_segment_name
  file: storage/wal/commit.go
  text: 'l.restoreSegmentName(step.segment)'
  replacement: 'nil'
  package: testing/incident
  test: TestWriteAfterAReplacedActiveSegmentIsDurable
- name: file_check_compares_inodes
  file: storage/wal/verify.go
  text: ', l.checkInode(used)'
  replacement: ''
  package: testing/incident
  test: TestUnsyncedCopyOfAnIdleSegmentIsRewritten
- name: catalog_and_spares_are_restored
  file: node/files.go
  text: 'n.log.RestoreCatalogAndSpares()'
  replacement: 'nil'
  package: testing/incident
  test: TestLostCatalogOrSpareIsRewritten
- name: file_system_belongs_to_the_locked_directory
  file: storage/vfs/bound.go
  text: ' && status.Ino == l.status.Ino'
  replacement: ''
  package: storage/vfs
  test: TestBoundFSUsesOnlyTheLockedDirectory
- name: identity_follows_a_rewritten_log
  file: node/files.go
  text: 'n.files.checkErr != nil'
  replacement: 'false'
  package: testing/incident
  test: TestLogFromBeforeARewriteIsNoWitness
- name: former_disk_must_reach_its_end
  file: meta/state/generations.go
  text: ' && (request.IsReadOnly || request.LastRunEnd >= disk.MinEnd)'
  replacement: ''
  package: testing/incident
  test: TestShortImageIsNoWitnessAfterASecondRestore
- name: unreadable_file_is_not_erased
  file: storage/wal/loss.go
  text: 'case file.isMostlyUnreadable():'
  replacement: 'case false:'
  package: testing/incident
  test: TestNodeWithAnUnreadableLogFileIsAWitnessOnlyOnceItsSectorsReturn
- name: read_only_run_verifies_no_tail
  file: node/read_only_run.go
  text: 'found.expected.IsEndKnown && intact.TailEpoch == found.stored.TailEpoch, uint64(endLSN)'
  replacement: 'true, uint64(endLSN); intact.TailEpoch = found.stored.TailEpoch'
  package: testing/incident
  test: TestReadOnlyRunVerifiesNoTail
- name: bad_sector_excuses_no_older_segment
  file: storage/wal/loss.go
  text: 'file.countBadSectors(file.gap.start, file.gap.end)'
  replacement: '1000*file.countBadSectors(0, file.gap.end)'
  package: testing/incident
  test: TestOlderSegmentWithABadSectorIsRefused
- name: stalled_file_check_is_a_stalled_disk
  file: node/files.go
  text: 'state.stalledTickCount++'
  replacement: ''
  package: testing/incident
  test: TestStalledDiskOfAnIdlePrimaryCausesAFailover
- name: start_releases_the_reserve
  file: node/start.go
  text: 'n.releaseStartReserve()'
  replacement: ''
  package: testing/incident
  test: TestStartOnAFullDiskStoresItsRecordsInTheReserve
- name: foreign_mark_is_a_lower_bound
  file: node/identity.go
  text: 'mark.Load(stored.Run); '
  replacement: 'mark.Load(stored.Run); isEnd && '
  package: node
  test: TestMarkOfAnotherAddressShowsAShortLogAndVerifiesNone
- name: read_only_run_keeps_the_logged_run
  file: node/read_only_run.go
  text: 'intact.LogID, intact.LoggedRun'
  replacement: 'intact.LogID, 0'
  package: testing/incident
  test: TestOlderLogIsRefusedAfterAReadOnlyRun
- name: denied_log_keeps_the_marker
  file: node/stop.go
  text: 'n.storeMarker(n.pipeline.GetDurableLSN())'
  replacement: ''
  package: testing/incident
  test: TestNodeWithADeniedLogStopsAtOnceWithItsMarker
