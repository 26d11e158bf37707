- name: primary_salvages
  file: node/replica/replica.go
  text: 'r.primary.salvager.Tick(now)'
  replacement: ''
  package: testing/incident
  test: TestFormerCopySalvagesALostBlock
- name: salvage_quarantines_the_rest
  file: node/replica/components.go
  text: 'o.maybeQuarantineReplacedData(&o.log, manifest, manifest.Position.Decree)'
  replacement: ''
  package: testing/incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: quarantine_stays_while_a_block_is_lost
  file: node/replica/adoption.go
  text: ' && !r.damage.HasLostBlocks()'
  replacement: ''
  package: testing/incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: quarantine_stays_after_an_approval
  file: node/replica/adoption.go
  text: 'ListMissedApprovals(r.log.manifest)) == 0'
  replacement: 'ListMissedApprovals(r.log.manifest)) >= 0'
  package: testing/incident
  test: TestCopyOfAnApprovedBlockIsQuarantined
- name: salvage_requires_position
  file: storage/engine/salvage.go
  text: 'return r.Entries[:index+1], index >= 0'
  replacement: 'return r.Entries, index >= -1'
  package: storage/engine
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_requires_known_position
  file: storage/engine/salvage.go
  text: 'through.Decree == 0 ||'
  replacement: ''
  package: storage/engine
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_requires_digest
  file: storage/engine/salvage.go
  text: 'entry.Position() == through'
  replacement: 'entry.Decree == through.Decree'
  package: storage/engine
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_after_approval
  file: storage/engine/salvage.go
  text: 'len(r.Base.ListMissedApprovals(r.Target)) > 0'
  replacement: 'false'
  package: storage/engine
  test: TestSalvageDoesNotRestoreApprovedKeys
- name: salvage_fails_at_own_gap
  file: storage/table/merge.go
  text: 'failsAtGaps: true'
  replacement: 'failsAtGaps: false'
  package: storage/engine
  test: TestSalvageKeepsAGapThatTheOlderCopyHasToo
- name: salvage_after_dropped_tombstone
  file: storage/table/merge_gaps.go
  text: 'max(string(lost.Keys.Start), m.keys.lower)'
  replacement: 'string(lost.Keys.Start)'
  package: storage/table
  test: TestGapExcludesTheKeysThatAMergeHasPassed
- name: salvage_excludes_deleted_ranges
  file: node/deletion/set.go
  text: 'table.LoseRanges(result, stored.Blocks, model.FileID{})'
  replacement: 'table.AcceptGaps(result, stored.Blocks)'
  package: testing/incident
  test: TestSalvageFromEntriesDoesNotUndoAnApproval
- name: surplus_copy_follows_while_blocks_are_lost
  file: meta/reconfiguration/learners.go
  text: 'memberCount >= model.ReplicaCount && !hasLostBlocks'
  replacement: 'memberCount >= model.ReplicaCount && (hasLostBlocks || true)'
  package: testing/incident
  test: TestSurplusCopyFollowsWhileABlockIsLost
- name: scrub_covers_offers
  file: node/replica/tables.go
  text: 'for _, pending := range r.listPendingManifests() {'
  replacement: 'for _, pending := range r.installer.ListPending() {'
  package: testing/incident
  test: TestScrubFindsDamageInAnOfferedTable
- name: export_skips_lost_blocks
  file: node/quarantine_export.go
  text: 'table.HideLostBlocks(truncation.Manifest, lost, table.GapDeleted)'
  replacement: 'truncation.Manifest'
  package: testing/incident
  test: TestQuarantineExportOmitsLostBlocks
- name: quarantine_after_approval
  file: node/replica/adoption.go
  text: 'source.manifest.ListMissedApprovals(manifest)...'
  replacement: 'source.manifest.ListMissedApprovals(manifest)[:0]...'
  package: testing/incident
  test: TestCopyOfAnApprovedBlockIsQuarantined
- name: store_damaged_files
  file: node/replica/storage.go
  text: 'DamagedFiles: r.damage.GetFiles(),'
  replacement: ''
  package: testing/incident
  test: TestRestartAroundAnApprovalQuarantinesNothing
- name: lone_reader_keeps_its_entries
  file: node/install/fetch.go
  text: ' || i.replica.IsAssembling() && fetch == i.installing'
  replacement: ''
  package: testing/incident
  test: TestLoneReaderWithADamagedPendingInstall
- name: donation_includes_clipped_entries
  file: node/replica/donation.go
  text: 'range slices.Backward(items)'
  replacement: 'range slices.Backward([]*model.Quarantined{base})'
  package: testing/incident
  test: TestCopyBehindAPrunedSealSalvagesALostBlock
- name: export_marks_damaged_entries
  file: node/replica/replica.go
  text: ', Damaged: slices.Clone(r.log.damaged)'
  replacement: ''
  package: testing/incident
  test: TestQuarantineExportMarksDamagedEntries
- name: salvage_waits_for_own_damage
  file: node/install/fetch.go
  text: 'i.replica.HasUnreadFiles() || '
  replacement: ''
  package: testing/incident
  test: TestRestartAroundAnApprovalQuarantinesNothing
- name: retirement_awaits_every_member
  file: meta/reconfiguration/retirement.go
  text: 'isRunning && slices.ContainsFunc(next.Copies, isUnverified)'
  replacement: 'isRunning && !isUnverified(model.Copy{}) && len(state.verifiedBy) == 0'
  package: testing/incident
  test: TestIncident53EarlierVerificationDoesNotCount
- name: retirement_awaits_a_verification
  file: meta/reconfiguration/retirement.go
  text: 'holder.Role.IsMember() && !slices.Contains(state.verifiedBy, holder.Run)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident53FormerCopyStaysUntilTheMembersHaveVerified
- name: outdated_retirement_is_revoked
  file: meta/reconfiguration/retirement.go
  text: 'case !isSurplus && !e.isAbandoned(next.Partition, holder.Node) || !e.nodes.HoldsRole(&holder):'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident53OutdatedRetirementIsRevoked
- name: deletion_of_a_copy_needs_a_lease
  file: node/replica/verification.go
  text: ' && r.env.HasLease()'
  replacement: ''
  package: testing/incident
  test: TestIncident53OutdatedRetirementIsRevoked
- name: verification_reads_the_log
  file: node/replica/verification.go
  text: 'r.verification.IsLogVerified && '
  replacement: ''
  package: testing/incident
  test: TestIncident53VerificationCoversTheLog
- name: verification_reads_the_tables
  file: node/replica/verification.go
  text: 'return !r.verification.Files[file.ID] &&'
  replacement: 'return file.Size < 0 &&'
  package: testing/incident
  test: TestIncident53VerificationReadsTheDevice
- name: decommissioned_copy_salvages
  file: meta/planner/roles.go
  text: 'c.MayBeBackup(node) || hasLostBlocks &&'
  replacement: 'c.MayBeBackup(node) &&'
  package: testing/incident
  test: TestDecommissionedCopyOfALostBlockIsQuarantined
- name: fetched_tables_are_read_back
  file: node/install/fetch.go
  text: 'case !fetch.isVerified && i.replica.HasDataThrough(target.Position.Decree):'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident53ReturningCopyVerifiesWhatReplacesItsData
- name: tables_of_earlier_role_are_read
  file: node/replica/replica.go
  text: 'r.env.Tables.MarkUnverified(r.partition, r.log.manifest)'
  replacement: '_ = r'
  package: testing/incident
  test: TestIncident53RejoiningCopyVerifiesAnOfferedTable
- name: reads_apply_deletions
  file: node/deletion/set.go
  text: 'manifest = table.HideLostBlocks('
  replacement: '_ = table.HideLostBlocks('
  package: testing/incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: no_read_of_an_inapplicable_deletion
  file: node/deletion/set.go
  text: 'if request.Operation == wire.OperationSet && !request.Options.ReadsKey() {'
  replacement: 'if true {'
  package: testing/incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: flush_awaits_the_deletions_tables
  file: node/approval/applier.go
  text: 'if !a.installer.HasPending() || a.suppliedAt != 0 &&'
  replacement: 'if true || a.suppliedAt != 0 &&'
  package: testing/incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: flush_deletes_readable_blocks
  file: storage/engine/build.go
  text: 'job.merge.AddGap(block, kind)'
  replacement: '_ = kind'
  package: testing/incident
  test: TestApprovedKeyStaysAbsentWithoutTheApprovedTables
- name: flush_hides_an_inapplicable_deletion
  file: storage/engine/missed_deletion.go
  text: 'return !missed.coversWrite(operation.Key, decree)'
  replacement: 'return true'
  package: testing/incident
  test: TestApprovedKeyStaysAbsentWithoutTheApprovedTables
- name: last_repair_before_a_deletion
  file: node/approval/applier.go
  text: 'a.env.Tables.RetryLostBlocks(a.partition, a.replica.GetManifest(),'
  replacement: 'a.env.Tables.RetryLostBlocks(a.partition, &model.Manifest{},'
  package: testing/incident
  test: TestApprovalRepeatsARepairThatEveryHolderHasAnswered
- name: deletion_needs_located_keys
  file: node/approval/applier.go
  text: 'a.env.Tables.GetLocatedBlocks('
  replacement: 'a.env.Tables.GetLostBlocks('
  package: testing/incident
  test: TestApprovalDeletesOnlyTheReportedKeys
- name: deletion_binds_a_stale_copy
  file: node/deletion/set.go
  text: 'stored.Sequence > own.DeletionSequence'
  replacement: 'stored.Sequence > own.DeletionSequence && s.replica.GetRecord().LostThrough == 0'
  package: testing/incident
  test: TestApprovedKeyStaysAbsentAfterALossOfDecrees
- name: deleted_block_is_no_further_loss
  file: node/deletion/set.go
  text: 'stored.Checkpoint == older.GetDigest()'
  replacement: 'false'
  package: testing/incident
  test: TestDeletedBlockDoesNotPreventASalvage
- name: inherited_table_does_not_damage_an_offer
  file: node/install/offers.go
  text: 'i.addsLostBlocks(i.getJobOutput(offer))'
  replacement: 'i.addsLostBlocks(&model.Manifest{Files: offer.manifest.Files})'
  package: testing/incident
  test: TestLostBlockOfAnInheritedTableDoesNotBlockFlushes
- name: fetch_ends_with_its_lost_blocks_recorded
  file: storage/transfer/unverified.go
  text: 'm.fileFetches[key] != nil || '
  replacement: ''
  package: storage/transfer
  test: TestFileIsNotFetchedBeforeItsLostBlocksAreKnown
- name: bad_cached_page_is_read_from_the_device
  file: storage/table/verifier.go
  text: ' && v.lastError == nil && !v.readsDevice {'
  replacement: ' && false {'
  package: storage/table
  test: TestBadCachedPageDoesNotHideAnIntactBlock
- name: salvage_keeps_gap_between_older_layers
  file: storage/table/manifest.go
  text: 'return model.KeyRangeSet{{Start: keys[0].Start, End: keys[len(keys)-1].End}}'
  replacement: 'return keys'
  package: storage/engine
  test: TestSecondSalvageDoesNotRestoreAKeyThatTheFirstFoundDeleted
- name: repair_precedes_salvage
  file: storage/engine/salvage.go
  text: 'e.VerifyAndRepair('
  replacement: 'e.VerifySpans('
  package: storage/engine
  test: TestSalvageMakesNoGapOfABlockThatAHolderSupplies
- name: repair_precedes_gap
  file: storage/engine/merge.go
  text: 'verifyBlocks = repairBlocks'
  replacement: '_ = repairBlocks'
  package: storage/engine
  test: TestSalvageMakesNoGapOfABlockThatAHolderSupplies
