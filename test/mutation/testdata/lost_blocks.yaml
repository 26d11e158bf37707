- name: compaction_makes_no_gap
  file: storage/engine/compact.go
  text: 'gapPolicy: allowNoGaps'
  replacement: 'gapPolicy: allowAllGaps'
  package: storage/engine
  test: TestCompactionLeavesAFileWithLostRecordsAlone
- name: gap_keeps_proven_records
  file: storage/table/merge.go
  text: 'slices.Concat(layers, m.listLayersBelowGaps())'
  replacement: 'layers'
  package: testing/incident
  test: TestApprovalKeepsTheReadableKeysOfALostRange
- name: gap_hides_unproven_records
  file: storage/table/iterator.go
  text: 'filtered = append(filtered, gap.Gap)'
  replacement: ''
  package: storage/engine
  test: TestDeletionKeepsTheKeysThatTheFilterExcludes
- name: deletion_spares_older_damage
  file: storage/table/merge_gaps.go
  text: 'gap.Accepted && !hidesWholeRange(gap)'
  replacement: 'false'
  package: storage/engine
  test: TestDeletionLeavesAnOlderLostBlockDamaged
- name: stored_deletion_keeps_its_range
  file: node/deletion/set.go
  text: 'if stored.UsesFilter {'
  replacement: 'if true {'
  package: testing/incident
  test: TestStoredDeletionKeepsItsWholeRangeAbsent
- name: approval_ends_with_its_incident
  file: node/replica/replica.go
  text: 'r.approvals.Tick()'
  replacement: ''
  package: testing/incident
  test: TestApprovalEndsWhenItsBlockIsRepaired
- name: approval_ends_only_for_a_readable_block
  file: node/approval/tracker.go
  text: 't.partition, manifest, blocks,'
  replacement: 't.partition, manifest, nil,'
  package: testing/incident
  test: TestApprovalOutlastsAFailover
- name: retired_copy_keeps_approved_keys
  file: node/replica/verification.go
  text: 'Retired: !mayHoldDeletedKeys'
  replacement: 'Retired: true'
  package: testing/incident
  test: TestRetiredCopyOfAnApprovedBlockIsQuarantined
- name: missed_deletions_stay_exact
  file: meta/planner/serving_deletion.go
  text: 'maxEarlierDeletionSize = 1 << 20'
  replacement: 'maxEarlierDeletionSize = 16 << 10'
  package: testing/incident
  test: TestMissedDeletionsAffectOnlyApprovedKeys
- name: verification_repeats_below_a_repaired_page
  file: storage/table/verify.go
  text: 'return !slices.Contains(bad, page)'
  replacement: 'return false'
  package: storage/table
  test: TestVerificationReadsTheBlocksBelowAConcurrentlyRepairedPage
- name: missing_table_counts_as_damaged
  file: storage/transfer/serve.go
  text: 'if m.FindLostFile(partition, file) != nil {'
  replacement: 'if false {'
  package: testing/incident
  test: TestMissingTableDoesNotPreventARecovery
- name: retired_copy_compares_its_history
  file: node/replica/verification.go
  text: ' && !r.awaitComparison()'
  replacement: ''
  package: testing/incident
  test: TestReplacedCopyShowsAContradictionAfterItsSealIsPruned
- name: install_with_a_lost_entry_is_void
  file: node/install/installer.go
  text: 'return i.replica.GetRecord().HasLostWrite(pending.manifest)'
  replacement: 'return false'
  package: testing/incident
  test: TestInstallEntryDoesNotRestoreALostEntry
- name: donation_with_a_lost_entry_is_void
  file: node/replica/assembly.go
  text: 'r.record.HasLostWrite(reply.Checkpoint)'
  replacement: 'false'
  package: node/replica
  test: TestAssemblerFetchesNoCheckpointWithALostWrite
- name: deletion_carries_filter_segments
  file: node/deletion/prepare.go
  text: 'FilterSegments: segments'
  replacement: 'FilterSegments: nil'
  package: testing/incident
  test: TestApprovalUsesAnIntactFilterInTheLostBlock
- name: deletion_by_file_needs_no_gap
  file: node/deletion/prepare.go
  text: '!slices.ContainsFunc(blocks, s.isBelowGap)'
  replacement: 'true'
  package: node/replica
  test: TestDeletionAppliesByFileOnlyIfNoNewerTableHasItsRecords
- name: deletion_carries_key_sets
  file: node/deletion/prepare.go
  text: 'deletion.KeySets = sets'
  replacement: ''
  package: testing/incident
  test: TestCopyWithoutTheTableOfADeletionAnswersNothingWrong
- name: key_set_deletes_flushed_keys
  file: storage/engine/missed_deletion.go
  text: 'return table.RecordDeleted'
  replacement: 'return table.RecordOmitted'
  package: testing/incident
  test: TestCopyThatPredatesTheTableOfADeletionLosesOnlyItsKeys
- name: key_set_is_complete
  file: storage/engine/deleted_keys.go
  text: 'done(isComplete)'
  replacement: 'done(true)'
  package: storage/engine
  test: TestKeySetBesideAnotherLostBlockKeepsEveryIntactKey
- name: unreadable_missed_deletion_is_lost
  file: storage/engine/missed_deletion.go
  text: 'append(j.unreadable, parts...)'
  replacement: 'parts[:0]'
  package: storage/engine
  test: TestMissedDeletionOverTheCopysOwnLostBlock
- name: spared_record_is_copied_above_a_gap
  file: storage/engine/missed_deletion.go
  text: 'return table.RecordCopied'
  replacement: 'return table.RecordOmitted'
  package: storage/engine
  test: TestMissedDeletionWithMoreUndecidedKeysThanAManifestHolds
- name: no_delete_above_a_lost_range
  file: storage/engine/missed_deletion.go
  text: 'lost.coversWrite(key, 0)'
  replacement: 'false'
  package: storage/engine
  test: TestMissedDeletionDoesNotHideALaterLostRange
- name: evidence_fits_in_a_message
  file: node/heartbeat.go
  text: 'limitEvidenceSize(reply.Evidence)'
  replacement: ''
  package: testing/incident
  test: TestEvidenceOfManyLostBlocksFitsInAMessage
- name: salvaged_gaps_share_their_tables
  file: storage/engine/salvage.go
  text: 'if previous == nil ||'
  replacement: 'if true ||'
  package: storage/engine
  test: TestSalvageOfManyBlocksWritesFewTables
- name: unreadable_group_is_halved
  file: storage/engine/salvage.go
  text: 'half > 0 {'
  replacement: 'half < 0 {'
  package: storage/engine
  test: TestCheckpointBeyondALostTableSalvagesWhatItsDigestProves
- name: undecided_key_is_not_deleted
  file: storage/engine/missed_deletion.go
  text: 'isSpared || j.undecided.Contains(key)'
  replacement: 'isSpared'
  package: storage/engine
  test: TestKeySetBesideAnotherLostBlockKeepsEveryIntactKey
- name: undecided_key_is_not_served
  file: storage/engine/missed_deletion.go
  text: 'j.writeLayers(model.JoinBlockKeys(keys))'
  replacement: 'j.writeLayers(nil)'
  package: storage/engine
  test: TestKeySetBesideAnotherLostBlockKeepsEveryIntactKey
- name: pages_precede_their_deletion
  file: meta/planner/serving_deletion.go
  text: 'record.CountStagedPages(paged.ID) < paged.PageCount'
  replacement: 'false'
  package: testing/incident
  test: TestCopyFetchesAKeySetOfSeveralPages
- name: forced_rebuild_keeps_key_sets
  file: meta/reconstruction/forced.go
  text: 'partition.InheritDeletions(&base.Partitions[index], partition.Record)'
  replacement: ''
  package: testing/incident
  test: TestForcedRebuildKeepsTheKeySetsOfItsLog
- name: no_deletion_of_another_branch
  file: meta/state/earlier_deletions.go
  text: 'other.Checkpoint == deletion.Checkpoint'
  replacement: 'true'
  package: meta/state
  test: TestRebuiltRecordInheritsOnlyTheDeletionsOfItsBranch
