- name: lineage_ballot_gap_is_random
  file: model/ballots.go
  text: 'Ballot(stamp)%getMaxBallotGap(previous)'
  replacement: '0'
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
  text: 'write.hasForeignVersion || r.isForeign(write)'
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
- name: lineage_side_file_has_the_lineage
  file: node/log.go
  text: 'live = n.lineage.AppendRecords(live)'
  replacement: ''
  package: testing/incident
  test: TestNodeKeepsTheWholeLineageThroughReclamationsOfItsLog
- name: lineage_epoch_outlasts_the_run
  file: node/identity.go
  text: 'ServiceEpoch: stored.ServiceEpoch,'
  replacement: ''
  package: testing/incident
  test: TestSyncedServiceEpochSurvivesAPowerCutAndDisputesTheLowerService
- name: lineage_higher_epoch_disputes
  file: meta/registration/disk_check.go
  text: 'accepted := disk.Epoch'
  replacement: 'accepted := model.ServiceEpoch{}'
  package: testing/incident
  test: TestSyncedServiceEpochSurvivesAPowerCutAndDisputesTheLowerService
- name: lineage_lower_epoch_assigns_nothing
  file: node/heartbeat.go
  text: 'n.isEpochRefused(assignment.Revision.Epoch)'
  replacement: 'false'
  package: testing/incident
  test: TestNodeIgnoresTheMessagesOfALowerServiceEpoch
- name: lineage_lower_epoch_fences_nothing
  file: node/heartbeat.go
  text: ' && !n.isEpochRefused(message.Epoch)'
  replacement: ''
  package: testing/incident
  test: TestNodeIgnoresTheMessagesOfALowerServiceEpoch
- name: lineage_ballot_needs_the_first_entry
  file: meta/leader.go
  text: ' && l.HasBallotBase()'
  replacement: ''
  package: testing/incident
  test: TestLeaderIssuesNoBallotBeforeItsFirstEntryIsStored
- name: lineage_ballots_continue_above_version_3
  file: model/lineage.go
  text: 'max(previousBase, l.Last.LastBallot)'
  replacement: 'max(previousBase, 0)'
  package: model
  test: TestFirstEpochContinuesAboveTheBallotsOfUnrecordedTerms
- name: lineage_archive_refuses_an_older_branch
  file: storage/archive/lineage.go
  text: '!stored.Contains(start)'
  replacement: 'false'
  package: storage/archive
  test: TestArchiveKeepsTheNewestLineageAndRefusesAnOlderBranchWithHigherBallots
- name: lineage_report_covers_unheard_records
  file: meta/state/state.go
  text: 's.omitUnheardBallots()'
  replacement: ''
  package: meta/report
  test: TestOpenReportCoversEachBallotThatTheRebuildDidNotKeep
- name: lineage_report_covers_reused_decrees
  file: api/loss.go
  text: ' && (l.RebuildBallot == 0 || ballot == l.BestCopy.Ballot)'
  replacement: ''
  package: meta/report
  test: TestOpenReportCoversEachBallotThatTheRebuildDidNotKeep
- name: lineage_foreign_copy_is_quarantined
  file: node/lineage.go
  text: 'r.QuarantineForeignCopy()'
  replacement: ''
  package: testing/incident
  test: TestForeignDiskStartsANewGenerationAndItsCopyGoesToQuarantine
- name: lineage_foreign_disk_has_a_new_generation
  file: meta/registration/disk_check.go
  text: 'request.LastRun, request.FollowsStop = 0, false'
  replacement: 'request.FollowsStop = false'
  package: testing/incident
  test: TestRunThatHasFollowedAnotherBranchIsRefused
- name: lineage_foreign_run_is_refused
  file: meta/registration/heartbeat.go
  text: 'r.hasForeignRun(session.GetNode(), disk)'
  replacement: 'false'
  package: testing/incident
  test: TestRunThatHasFollowedAnotherBranchIsRefused
- name: lineage_foreign_promise_is_void
  file: node/replica/foreign.go
  text: 'r.promised == 0 || lineage.MayHaveIssued(r.promised)'
  replacement: 'true'
  package: testing/incident
  test: TestPromiseOfALostLeadershipIsVoid
- name: lineage_covered_writes_keep_their_alarm
  file: node/replica/clip.go
  text: 'RaiseLastingAlarm(r.partition, describe(fmt.Sprintf("beyond decree %d of the approval'
  replacement: 'RaiseAlarm(describe(fmt.Sprintf("beyond decree %d of the approval'
  package: testing/incident
  test: TestGoneNodeThatReturnsAfterTheApprovalKeepsItsAlarm
- name: lineage_replaced_service_stores_no_marker
  file: storage/archive/fork.go
  text: 'other.HasReportedFrom(fork)'
  replacement: 'false'
  package: testing/incident
  test: TestRestoreGivesTheKeptHistoryAndTheReportCoversTheWritesOfReplacedMembers
- name: lineage_record_needs_its_archived_lineage
  file: node/archiver/record.go
  text: 'err = a.archive.PutLineage(lineage)'
  replacement: ''
  package: testing/incident
  test: TestRestoreGivesTheKeptHistoryAndTheReportCoversTheWritesOfReplacedMembers
- name: lineage_archive_extends_the_kept_lineage
  file: meta/reconstruction/decision.go
  text: 'kept = e.addArchivedLineages(kept)'
  replacement: ''
  package: testing/incident
  test: TestForcedRebuildUsesAnArchivedRecordOfItsLineageWhateverTheClocksRead
- name: lineage_second_history_marks_the_archive
  file: storage/archive/fork.go
  text: '!other.ContainsBallot(committed.Ballot)'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveRefusesASecondHistoryWithAnAlarm
- name: lineage_check_needs_the_lineage_of_its_message
  file: meta/registration/disk_check.go
  text: 'reply.Dump.Lineage.GetEpoch() != check.disk.LineageEnd.Epoch'
  replacement: 'false'
  package: testing/incident
  test: TestBranchThatReturnsAfterAForcedRebuildHidesNoLoss
- name: lineage_omitted_entries_are_no_evidence
  file: meta/messages.go
  text: 'l.registrar.EmptyOmittedEvidence(message.Evidence)'
  replacement: ''
  package: testing/incident
  test: TestApprovalDoesNotRestOnACopyThatItSendsToQuarantine
- name: lineage_kept_entries_stay
  file: node/lineage.go
  text: '!record.OmittedBallots.Contains(r.GetLastBallot())'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalDoesNotRestOnACopyThatItSendsToQuarantine
- name: lineage_any_approval_shows_a_foreign_write
  file: operator/replay/send.go
  text: 'return loss.IsForeign('
  replacement: 'return write.loss.IsForeign('
  package: operator/replay
  test: TestWriteOfAnotherBranchIsNotReplayedUnderAnEarlierApproval
- name: lineage_version_3_ballots_are_ambiguous
  file: meta/report/own_ballots.go
  text: 'Subtract(ambiguous)'
  replacement: 'Subtract(ambiguous[:0])'
  package: meta/report
  test: TestVersion3BallotAfterAForkIdentifiesNoBranch
