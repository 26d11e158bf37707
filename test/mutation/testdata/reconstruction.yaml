- name: rebuild_hears_enough_nodes
  file: meta/reconstruction/proof.go
  text: '!result.state.Roster.PermitsProof(names)'
  replacement: 'len(names) < 0'
  package: testing/incident
  test: TestRefusedRebuildAndDryRunFenceNobody
- name: rebuild_needs_one_log
  file: meta/reconstruction/proof.go
  text: 'len(candidates) > 1'
  replacement: 'false'
  package: meta/reconstruction
  test: TestLogSelection
- name: rebuild_log_is_uncontradicted
  file: meta/reconstruction/proof.go
  text: 'len(candidates) == 0'
  replacement: 'false'
  package: meta/reconstruction
  test: TestLogSelection
- name: rebuild_reads_the_holders_confirmation
  file: meta/reconstruction/evidence.go
  text: 'model.GetLaterRevision(revisions.Confirmed, d.listing.Confirmed)'
  replacement: 'model.GetLaterRevision(revisions.Confirmed, model.Revision{})'
  package: meta/reconstruction
  test: TestLogSelection
- name: rebuild_log_has_every_applied_entry
  file: meta/reconstruction/decision.go
  text: 'found || held.hasAppliedBeyond(lineage)'
  replacement: 'found'
  package: meta/reconstruction
  test: TestLogSelection
- name: rebuild_exempts_no_rival_rebuild
  file: meta/reconstruction/evidence.go
  text: 'hasOtherRebuild || lineage'
  replacement: 'hasOtherRebuild && false || lineage'
  package: meta/reconstruction
  test: TestForcedRebuildsThatDidNotHearEachOtherLeaveNoProof
- name: rebuild_hears_no_image
  file: meta/reconstruction/proof.go
  text: 'registered.Address.Run != 0 && !held'
  replacement: 'false && !held'
  package: testing/incident
  test: TestRebuildDoesNotHearANodeThatMayLackAnEntry
- name: rebuild_hears_no_holder_with_a_loss
  file: meta/reconstruction/proof.go
  text: 'cmp.Or(held.listing.Loss, held.failure)'
  replacement: 'cmp.Or(held.failure)'
  package: testing/incident
  test: TestRebuildDoesNotHearANodeThatMayLackAnEntry
- name: rebuild_hears_no_unfenced_node
  file: meta/reconstruction/survey.go
  text: 's.epoch.IsAfter(reply.Dump.Disk.Epoch)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildDoesNotHearANodeThatMayLackAnEntry
- name: rebuild_dry_run_fences_nobody
  file: meta/reconstruction/rebuild.go
  text: 'err != nil || r.evidence.Request.DryRun ||'
  replacement: 'err != nil ||'
  package: testing/incident
  test: TestRefusedRebuildAndDryRunFenceNobody
- name: rebuild_registers_stored_runs
  file: meta/reconstruction/proof.go
  text: 'isKnown && index >= 0 &&'
  replacement: 'isKnown && index < -1 &&'
  package: meta/reconstruction
  test: TestProofRegistersTheRunThatADiskContinues
- name: rebuild_refuses_two_bootstraps
  file: meta/reconstruction/evidence.go
  text: 'len(namesByOrigin) > 1'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildRefusesAnEmptyOrForeignDisk
- name: rebuild_keeps_cluster_time
  file: meta/reconstruction/decision.go
  text: 'max(state.Time, held.ClusterTime)'
  replacement: 'min(state.Time, held.ClusterTime)'
  package: meta/reconstruction
  test: TestForcedRebuildKeepsTheLongestPeriodsAndTheLatestTime
- name: forced_rebuild_keeps_the_longest_period
  file: meta/reconstruction/forced.go
  text: 'max(merged.FormerIsolationTimeout, held.Settings.IsolationTimeout, held.FormerIsolationTimeout)'
  replacement: 'held.FormerIsolationTimeout'
  package: meta/reconstruction
  test: TestForcedRebuildKeepsTheLongestPeriodsAndTheLatestTime
- name: forced_rebuild_keeps_decommissions
  file: meta/reconstruction/forced.go
  text: 'slices.Contains(state.Definition.Retained.Decommissioned, node)'
  replacement: 'false'
  package: testing/incident
  test: TestForcedRebuildKeepsTheOperatorsDecisionsWithoutASnapshot
- name: forced_rebuild_awaits_an_unheard_primary
  file: meta/reconstruction/forced_records.go
  text: 'next.WriteSet[0], Unfenced: true'
  replacement: 'next.WriteSet[0], Unfenced: false'
  package: testing/incident
  test: TestApprovalAfterAForcedRebuildWaitsOutAnUnheardPrimary
- name: forced_rebuild_keeps_one_branch
  file: meta/reconstruction/forced_records.go
  text: 'compareMembership(lineage, a.Revision, b.Revision), cmp.Compare(a.Ballot'
  replacement: 'cmp.Compare(a.Ballot'
  package: meta/reconstruction
  test: TestForcedRebuildKeepsOneBranchAndReportsFromTheFork
- name: forced_report_starts_at_the_fork
  file: meta/reconstruction/forced_records.go
  text: 'b.fork != nil'
  replacement: 'false'
  package: meta/reconstruction
  test: TestForcedRebuildKeepsOneBranchAndReportsFromTheFork
- name: forced_report_inherits_a_fork
  file: meta/reconstruction/forced_records.go
  text: 'rebuild.Epoch.IsAfter(source.Revision.Epoch) &&'
  replacement: 'false &&'
  package: meta/reconstruction
  test: TestForcedRebuildReportsFromTheForkOfOneThatTheRecordHasMissed
- name: forced_report_inherits_a_report
  file: meta/reconstruction/forced_records.go
  text: 'if source.IsSuspended() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestRebuildBeforeTheUpgradeIsForcedAndReportsFromTheStart
- name: forced_report_covers_an_adopted_copy
  file: meta/reconstruction/forced_records.go
  text: 'new(source.Revision), 1'
  replacement: 'new(source.Revision), 0'
  package: meta/reconstruction
  test: TestForcedRebuildReportsAllOfAnAdoptedCopy
- name: forced_report_uses_its_start
  file: meta/recovery/loss.go
  text: 'cmp.Or(record.ReportStart, l.First)'
  replacement: 'cmp.Or(l.First)'
  package: testing/incident
  test: TestRebuildBeforeTheUpgradeIsForcedAndReportsFromTheStart
- name: repeated_rebuild_needs_the_former_disks
  file: meta/reconstruction/repeated.go
  text: 'held.continuesRun(former.Address.Run) &&'
  replacement: ''
  package: testing/incident
  test: TestRepeatedRebuildTakesNoReplacedDiskForAWitness
- name: repeated_rebuild_needs_two_witnesses
  file: meta/reconstruction/repeated.go
  text: 'witnessCount < 2'
  replacement: 'witnessCount < 1'
  package: testing/incident
  test: TestRepeatedRebuildTakesNoReplacedDiskForAWitness
- name: repeated_rebuild_ends_the_exemption
  file: meta/reconstruction/repeated.go
  text: 'leadership.Kind = model.LeadershipProvenRebuild'
  replacement: 'leadership.Kind = model.LeadershipForcedRebuild'
  package: testing/incident
  test: TestRepeatedRebuildProvesTheLogOfTheReturnedNodes
- name: resent_rebuild_gets_its_result
  file: meta/restore/metadata.go
  text: '!isHalted && request.WasHalted'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildRepeatsItsDecisionAfterAPowerCutAtAnyMessage
- name: proven_rebuild_outlasts_unheard_leases
  file: meta/restore/metadata.go
  text: 'planner.AddDrift(startedAt, decision.LeasePeriod)'
  replacement: 'planner.AddDrift(startedAt, 0)'
  package: testing/incident
  test: TestProvenRebuildOutlastsTheLeaseOfAnUnheardLoneReader
- name: repeated_rebuild_checks_prior_revisions
  file: meta/reconstruction/repeated.go
  text: 'append(revisions, prior.Newest)'
  replacement: 'append(revisions, model.Revision{Term: prior.Newest.Term})'
  package: testing/incident
  test: TestDisksThatReturnAfterAForcedRebuildHideNoLoss
- name: repeated_rebuild_checks_marks
  file: meta/reconstruction/repeated.go
  text: 'marks[holder.Grant] > end'
  replacement: 'false'
  package: testing/incident
  test: TestDisksThatReturnAfterAForcedRebuildHideNoLoss
- name: forced_rebuild_needs_a_disk
  file: meta/reconstruction/decision.go
  text: 'return !held.isEmpty()'
  replacement: 'return true'
  package: meta/reconstruction
  test: TestForcedRebuildNeedsADiskOfTheCluster
- name: forced_rebuild_uses_the_kept_log
  file: meta/reconstruction/selection.go
  text: 'e.selectStates(kept.Lineage.GetEpoch(), nil)'
  replacement: 'e.selectStates(kept.Lineage.GetEpoch(), e.disks)'
  package: meta/reconstruction
  test: TestForcedRebuildUsesTheLogOfTheKeptBranch
- name: sync_of_a_forked_archive_fails
  file: meta/tasks/archive_sync.go
  text: 'len(forkErrors) > 0'
  replacement: 'false'
  package: testing/incident
  test: TestSyncOfAForkedArchiveFailsBeforeItsTimeout
- name: disk_keeps_the_runs_of_earlier_epochs
  file: node/identity.go
  text: 'identity.EpochRuns = addEpochRuns(stored.EpochRuns, &identity)'
  replacement: 'identity.EpochRuns = addEpochRuns(nil, &identity)'
  package: testing/incident
  test: TestRepeatedRebuildProvesTheLogAfterManyRestarts
- name: restore_needs_every_disk_of_the_rebuild
  file: meta/state/suspended_records.go
  text: 'node.Prior.Generation != 1 || '
  replacement: ''
  package: testing/incident
  test: TestRestoreAfterAForcedRebuildNeedsEveryOriginalDisk
- name: restore_needs_every_disk_since_the_rebuild
  file: meta/state/suspended_records.go
  text: ' || node.Generation != 1'
  replacement: ''
  package: testing/incident
  test: TestRestoreAfterAForcedRebuildNeedsEveryOriginalDisk
- name: restore_follows_only_one_forced_rebuild
  file: meta/state/suspended_records.go
  text: 'len(s.Lineage.ListForcedRebuilds()) == 1 && '
  replacement: ''
  package: testing/incident
  test: TestRestoreAfterAForcedRebuildNeedsEveryOriginalDisk
- name: repeated_rebuild_needs_a_checked_log_end
  file: meta/reconstruction/repeated.go
  text: 'former.MinLogEnd == 0'
  replacement: 'true'
  package: meta/reconstruction
  test: TestDiskWithAnUncheckedLogEndIsNoWitnessOfARepeatedRebuild
- name: disk_without_a_definition_has_the_origin_of_its_epoch
  file: meta/reconstruction/evidence.go
  text: 'origin = e.findOriginOfRevision(held.Newest)'
  replacement: 'origin = 0'
  test: TestDiskWithoutADefinitionHasTheOriginOfItsEpoch
