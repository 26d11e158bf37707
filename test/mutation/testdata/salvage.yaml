- name: salvage_before_switch
  file: replica/salvage.go
  text: 'case !r.needsSalvage(target):'
  replacement: 'case true:'
  package: incident
  test: TestFormerCopySalvagesALostBlock
- name: salvage_quarantines_the_rest
  file: replica/salvage.go
  text: 'if r.needsSalvage(manifest) {'
  replacement: 'if false {'
  package: incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: salvage_requires_position
  file: transfer/salvage.go
  text: 'return r.Entries[:index+1], index >= 0'
  replacement: 'return r.Entries, index >= -1'
  package: incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: salvage_requires_known_position
  file: transfer/salvage.go
  text: 'through.Decree == 0 ||'
  replacement: ''
  package: transfer
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_requires_digest
  file: transfer/salvage.go
  text: 'entry.Position() == through'
  replacement: 'entry.Decree == through.Decree'
  package: transfer
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_after_approval
  file: transfer/salvage.go
  text: 'len(r.Base.ListMissedApprovals(r.Target)) > 0'
  replacement: 'false'
  package: transfer
  test: TestSalvageDoesNotRestoreApprovedKeys
- name: salvage_fails_at_own_gap
  file: table/merge.go
  text: 'failsAtGaps: true'
  replacement: 'failsAtGaps: false'
  package: transfer
  test: TestSalvageKeepsAGapThatTheOlderCopyHasToo
- name: salvage_after_dropped_tombstone
  file: table/merge.go
  text: 'm.keys.lower <= string(lost.Keys.Start)'
  replacement: 'true'
  package: table
  test: TestGapBehindAMergeTakesItsPosition
- name: hold_back_after_approval
  file: replica/salvage.go
  text: '!r.addsLostBlocks(manifest) || r.hasInapplicableDeletion()'
  replacement: '!r.addsLostBlocks(manifest)'
  package: incident
  test: TestApprovedKeyStaysAbsentWithoutTheApprovedTables
- name: surplus_copy_follows_while_blocks_are_lost
  file: meta/plan_open.go
  text: 'memberCount >= proto.ReplicaCount && !hasLostBlocks'
  replacement: 'memberCount >= proto.ReplicaCount'
  package: incident
  test: TestReplacedCopySalvagesALostBlock
- name: scrub_covers_offers
  file: replica/tables.go
  text: 'for _, pending := range r.listPendingManifests() {'
  replacement: 'for _, pending := range r.listPendingManifests()[:len(r.tables.installs)] {'
  package: incident
  test: TestScrubFindsDamageInAnOfferedTable
- name: export_skips_lost_blocks
  file: node/quarantine.go
  text: 'table.HideLostBlocks(truncation.Manifest, lost)'
  replacement: 'truncation.Manifest'
  package: incident
  test: TestQuarantineExportOmitsLostBlocks
- name: quarantine_after_approval
  file: replica/salvage.go
  text: '(r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest))'
  replacement: 'r.addsLostBlocks(manifest)'
  package: incident
  test: TestCopyOfAnApprovedBlockIsQuarantined
- name: store_damaged_files
  file: replica/storage.go
  text: 'DamagedFiles: r.tables.damage.files,'
  replacement: ''
  package: incident
  test: TestRestartAroundAnApprovalQuarantinesNothing
- name: hold_back_only_without_further_damage
  file: replica/salvage.go
  text: 'return !hasFurtherBlocks('
  replacement: 'return true || !hasFurtherBlocks('
  package: incident
  test: TestHoldingBackWithAnUndetectedBadBlock
- name: export_marks_damaged_entries
  file: replica/replica.go
  text: ', Damaged: slices.Clone(r.log.damaged)'
  replacement: ''
  package: incident
  test: TestQuarantineExportMarksDamagedEntries
- name: salvage_waits_for_own_damage
  file: replica/salvage.go
  text: 'case r.tables.damage.isStale:'
  replacement: 'case false:'
  package: incident
  test: TestRestartAroundAnApprovalQuarantinesNothing
- name: retirement_awaits_every_member
  file: meta/plan_retirement.go
  text: 'case !slices.ContainsFunc(next.Copies, isUnverified):'
  replacement: 'case isUnverified(proto.Copy{}) || len(state.verifiedBy) > 0:'
  package: incident
  test: TestIncident53EarlierVerificationDoesNotCount
- name: retirement_awaits_a_verification
  file: meta/plan_retirement.go
  text: 'holder.Role.IsMember() && !slices.Contains(state.verifiedBy, holder.Run)'
  replacement: 'false'
  package: incident
  test: TestIncident53FormerCopyStaysUntilTheMembersHaveVerified
- name: outdated_retirement_is_revoked
  file: meta/plan_retirement.go
  text: 'case !isSurplus || !l.holdsRole(&holder):'
  replacement: 'case false:'
  package: incident
  test: TestIncident53OutdatedRetirementIsRevoked
- name: deletion_of_a_copy_needs_a_lease
  file: replica/verification.go
  text: ' && r.env.HasLease()'
  replacement: ''
  package: incident
  test: TestIncident53OutdatedRetirementIsRevoked
- name: verification_reads_the_log
  file: replica/verification.go
  text: 'r.verification.IsLogVerified && '
  replacement: ''
  package: incident
  test: TestIncident53VerificationCoversTheLog
- name: verification_reads_the_tables
  file: replica/verification.go
  text: 'if !r.verification.Files[file.ID] {'
  replacement: 'if file.Size < 0 {'
  package: incident
  test: TestIncident53VerificationReadsTheDevice
- name: decommissioned_copy_salvages
  file: meta/plan.go
  text: 'l.isAvailable(node) || l.hasLostBlocks(partition) &&'
  replacement: 'l.isAvailable(node) &&'
  package: incident
  test: TestIncident53DecommissionedCopyStaysUntilTheMembersHaveVerified
- name: fetched_tables_are_read_back
  file: replica/salvage.go
  text: 'case !fetch.isVerified && r.replacesData(target.Position.Decree):'
  replacement: 'case false:'
  package: incident
  test: TestIncident53ReturningCopyVerifiesWhatReplacesItsData
- name: tables_of_earlier_role_are_read
  file: replica/replica.go
  text: 'r.env.Tables.MarkUnverified(r.partition, r.log.manifest)'
  replacement: '_ = r'
  package: incident
  test: TestIncident53RejoiningCopyVerifiesAnOfferedTable
- name: reads_apply_deletions
  file: replica/deletion.go
  text: 'manifest = table.HideLostBlocks('
  replacement: '_ = table.HideLostBlocks('
  package: incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: no_read_of_an_inapplicable_deletion
  file: replica/deletion.go
  text: 'if request.Operation == proto.OperationSet {'
  replacement: 'if true {'
  package: incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: flush_awaits_the_deletions_tables
  file: replica/approval.go
  text: 'if len(r.tables.installs) == 0 || state.suppliedAt != 0 &&'
  replacement: 'if true || state.suppliedAt != 0 &&'
  package: incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: flush_deletes_readable_blocks
  file: transfer/build.go
  text: 'job.merge.AddGap(block, true)'
  replacement: '_ = block'
  package: incident
  test: TestApprovedKeyStaysAbsentWithoutTheApprovedTables
- name: flush_hides_an_inapplicable_deletion
  file: replica/deletion.go
  text: 'return entry.Decree <= pending.through &&'
  replacement: 'return false &&'
  package: incident
  test: TestApprovedKeyStaysAbsentWithoutTheApprovedTables
- name: last_repair_before_a_deletion
  file: replica/approval.go
  text: 'r.env.Tables.RetryLostBlocks(r.partition, r.log.manifest,'
  replacement: 'r.env.Tables.RetryLostBlocks(r.partition, &proto.Manifest{},'
  package: incident
  test: TestApprovedBlockIsRepairedBeforeItsDeletion
- name: deletion_needs_located_keys
  file: replica/approval.go
  text: 'r.env.Tables.GetLocatedBlocks('
  replacement: 'r.env.Tables.GetLostBlocks('
  package: incident
  test: TestApprovalDeletesOnlyTheReportedKeys
- name: deletion_binds_a_stale_copy
  file: replica/deletion.go
  text: 'stored.Sequence > own.DeletionSequence'
  replacement: 'stored.Sequence > own.DeletionSequence && r.record.LostThrough == 0'
  package: incident
  test: TestApprovedKeyStaysAbsentAfterALossOfDecrees
- name: deleted_block_is_no_further_loss
  file: replica/salvage.go
  text: 'return isDeleted(r.listDeletions(), block)'
  replacement: 'return false'
  package: incident
  test: TestDeletedBlockDoesNotPreventHoldingBack
- name: inherited_table_does_not_damage_an_offer
  file: replica/follower.go
  text: 'r.addsLostBlocks(r.getJobOutput(offer))'
  replacement: 'r.addsLostBlocks(&proto.Manifest{Files: offer.manifest.Files})'
  package: incident
  test: TestLostBlockOfAnInheritedTableDoesNotBlockFlushes
- name: fetch_ends_with_its_lost_blocks_recorded
  file: transfer/unverified.go
  text: 'm.fileFetches[key] != nil || '
  replacement: ''
  package: transfer
  test: TestFileIsNotFetchedBeforeItsLostBlocksAreKnown
