- name: mask_spares_keys_with_a_record
  file: meta/tasks/quarantine_masks.go
  text: 'k.set == nil || table.IsKeyDeleted(k.set, key)'
  replacement: 'true || table.IsKeyDeleted(k.set, key)'
  package: testing/incident
  test: TestReplayRestoresNoKeyThatWasDeletedBeforeTheApproval
- name: late_copy_must_reach_the_last_write
  file: operator/replay/masks.go
  text: 'case key.masking != api.MaskingProven:'
  replacement: 'case false:'
  package: testing/incident
  test: TestReplayWithholdsTheValuesOfAStaleCopy
- name: last_write_covers_the_gaps_above
  file: node/deletion/late_copy.go
  text: 'last = getLaterPosition(last, cmp.Or(gap.Through, manifest.Position))'
  replacement: ''
  package: testing/incident
  test: TestReplayRestoresNoValueBelowAnotherMask
- name: deletion_keeps_later_deletes
  file: node/replica/lost_entries.go
  text: 'stored.Time != 0 && isRecent(stored.Time)'
  replacement: 'stored.Time < 0'
  package: testing/incident
  test: TestReplayRestoresTheMaskedKeysOfAReturningCopy
- name: deletion_bounds_its_erased_records
  file: storage/engine/build.go
  text: 'b.manifest.ErasedBelow = request.Base.Position.Decree + 1'
  replacement: ''
  package: testing/incident
  test: TestReplayRestoresTheMaskedKeysOfAReturningCopy
- name: archive_is_searched_for_masked_keys
  file: node/replica/replica.go
  text: 'r.primary.search.Tick(now)'
  replacement: ''
  package: testing/incident
  test: TestArchiveSuppliesTheKeysThatAPrimaryWithAnotherStoreHasMasked
- name: replayed_keys_end_the_archive_search
  file: node/approval/archive_search.go
  text: 'if slices.ContainsFunc(archived.Records, isMasked) {'
  replacement: 'if true || slices.ContainsFunc(archived.Records, isMasked) {'
  package: testing/incident
  test: TestArchiveSuppliesTheKeysThatAPrimaryWithAnotherStoreHasMasked
- name: newer_mask_decides_a_shared_key
  file: meta/tasks/quarantine_masks.go
  text: 'newer = append(newer, newMaskedKeys(stored, &other))'
  replacement: ''
  package: testing/incident
  test: TestReplayRestoresNoValueBelowAnotherMask
- name: restore_flush_quarantines_masked_keys
  file: node/replica/archive.go
  text: 'r.maybeQuarantineReplacedData(&r.log, manifest, min(end, r.GetLastDecree()))'
  replacement: ''
  package: testing/incident
  test: TestAssemblerQuarantinesItsMaskedKeysBeforeItFlushesTheArchive
- name: no_deletion_before_the_finalization
  file: node/approval/applier.go
  text: '!a.env.Identity.Definition.HasVersion(model.MaskVersion)'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalDeletesNothingBeforeTheFinalization
- name: leader_records_no_deletion_before_the_finalization
  file: meta/planner/serving_deletion.go
  text: '!p.State.Definition.HasVersion(model.MaskVersion)'
  replacement: 'false'
  package: testing/incident
  test: TestLeaderRecordsNoDeletionBeforeTheFinalization
- name: masked_keys_precede_lost_writes
  file: operator/replay/replay.go
  text: 'return loss.LastBallot != 0 || loss.IsOpen()'
  replacement: 'return true'
  package: testing/incident
  test: TestLostWritesAreOrderedAgainstAMaskedKey
- name: archive_search_keeps_an_unreplaced_key
  file: node/approval/archive_search.go
  text: '!isOwned && !operation.Type.IsCollection() && operation.Inheritance.Value == 0'
  replacement: '!isOwned'
  package: testing/incident
  test: TestArchiveSearchKeepsAKeyThatWasNotReplaced
- name: mask_includes_a_collection_at_its_bound
  file: model/mask.go
  text: 'bound[size] != ReservedKeyPart[0]'
  replacement: 'true'
  package: model
  test: TestOwnedRangesHaveEachCollectionOfABlockWhole
- name: masked_state_supersedes_no_write_that_it_lacks
  file: kv/replay.go
  text: 'r.KeptBelow != 0'
  replacement: 'false'
  package: testing/incident
  test: TestLostWritesAreOrderedAgainstAMaskedKey
- name: purge_of_masked_keys_needs_force
  file: operator/replay/redundancy.go
  text: 'len(r.listApprovedBlocks()) > 0'
  replacement: 'false'
  package: operator/replay
  test: TestItemThatMayHaveKeysOfAnApprovedBlockNeedsAReview
