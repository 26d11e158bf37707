- name: limit_request_of_an_earlier_epoch_is_ignored
  file: meta/messages.go
  text: '(change.Kind != wire.ChangeLimit || heartbeat.Applied.Epoch == l.State.Applied.Epoch)'
  replacement: 'true'
  package: testing/incident
  test: TestLimitRequestFromBeforeARebuildBlocksNoLaterOne
- name: proof_counts_unheard_nodes
  file: meta/reconstruction/proof.go
  text: '!result.state.Roster.PermitsProof(names)'
  replacement: '!result.state.Roster.PermitsProof(names[:0])'
  package: testing/incident
  test: TestImagesWhoseHeardPeersWereOffDoNotServeWithoutAnApproval
- name: proof_hears_no_image
  file: meta/reconstruction/proof.go
  text: 'case registered.Address.Run != 0 && '
  replacement: 'case false && '
  package: testing/incident
  test: TestRebuildThatHearsOutdatedDisksReportsEveryLoss
- name: proof_hears_a_node_without_a_registered_run
  file: meta/reconstruction/proof.go
  text: 'case registered.Address.Run != 0 && '
  replacement: 'case '
  package: testing/incident
  test: TestUnacknowledgedWriteOfAGonePrimaryNeedsNoSecondApproval
- name: proof_outlasts_an_unheard_lease
  file: meta/reconstruction/proof.go
  text: 'return periods.FormerLease'
  replacement: 'return 0'
  package: testing/incident
  test: TestProvenRebuildOutlastsTheLeaseOfAnUnheardLoneReader
- name: other_forced_rebuild_contradicts_a_proof
  file: meta/reconstruction/evidence.go
  text: 'hasOtherRebuild || '
  replacement: 'hasOtherRebuild && false || '
  package: testing/incident
  test: TestReportCoversTheWritesAfterAnUnheardRebuild
- name: forced_rebuild_skips_epochs
  file: meta/reconstruction/rebuild.go
  text: 'epoch.Number += forcedEpochLead'
  replacement: 'epoch.Number += 0'
  package: testing/incident
  test: TestNodeWithAnUnconfirmedUpgradeStopsNothingWhenItReturns
- name: forced_report_covers_the_common_ballot
  file: meta/reconstruction/forced_records.go
  text: 'if b.fork != nil {'
  replacement: 'if false {'
  package: testing/incident
  test: TestRestoredServiceHaltsAtTheFirstContradictingDisk
- name: forced_report_keeps_an_unapproved_start
  file: meta/reconstruction/forced_records.go
  text: 'if source.IsSuspended() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestSecondForcedRebuildReportsFromTheForkOfTheFirst
- name: held_entry_contradicts_restored_members
  file: model/disk_revisions.go
  text: '[]Revision{disk.Confirmed, disk.Held, '
  replacement: '[]Revision{disk.Confirmed, '
  package: testing/incident
  test: TestAnyHolderOfALostEntryHaltsRestoredMembers
- name: read_only_run_is_unheard
  file: node/dump.go
  text: 'if !n.mayLackRecords() {'
  replacement: 'if true {'
  package: testing/incident
  test: TestReadOnlyRunIsUnheardInARebuild
- name: log_with_lost_records_is_unheard
  file: node/tasks.go
  text: 'n.identity.unidentifiedLoss && '
  replacement: 'false && '
  package: testing/incident
  test: TestLogWithLostRecordsIsUnheardInARebuildUntilItsNextAssignment
- name: hole_stays_until_an_assignment
  file: node/log.go
  text: 'n.mayLackRecords()'
  replacement: 'false'
  package: testing/incident
  test: TestLogWithLostRecordsIsUnheardInARebuildUntilItsNextAssignment
- name: renewal_awaits_contradictions
  file: meta/liveness/lease.go
  text: 'if t.AwaitsContradiction() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestRestoredLeaderRenewsNoLeaseBeforeTheNodesCanContradictIt
- name: rebuilt_report_covers_lost_seals
  file: meta/recovery/loss.go
  text: 'l.coverLostSeals(record, decision)'
  replacement: ''
  package: testing/incident
  test: TestReportAfterARebuildCoversTheDecreesThatALostSealHasReused
- name: proof_hears_no_short_log_without_a_registered_run
  file: meta/reconstruction/proof.go
  text: 'registered.Address.Run == 0 && held.Generation == 0'
  replacement: 'false'
  package: testing/incident
  test: TestShortLogWithoutARegisteredRunIsUnheard
- name: forced_rebuild_excuses_no_revision_of_its_epoch
  file: model/disk_revisions.go
  text: 'l.findEpochStart(revision.Epoch)'
  replacement: 'l.findEpochStart(ServiceEpoch{})'
  package: model
  test: TestForcedRebuildExcusesNoRevisionOfItsOwnEpoch
