- name: contended_loop_confirms_before_it_applies
  file: meta/registration/disk_check.go
  text: 'disk.Confirmed = model.Revision{}'
  replacement: ''
  package: server
  test: TestContendedEventLoopDoesNotHaltTheLeader
- name: base_resets_the_entry_size
  file: node/holder/catalog.go
  text: 'c.Base, c.EntrySize, hasChanged = base, 0, true'
  replacement: 'c.Base, hasChanged = base, true'
  package: node/holder
  test: TestEachBasePermitsAsManyEntriesAsTheFirst
- name: replaced_frame_needs_no_snapshot
  file: node/holder/reader.go
  text: ' && !content.isReplacedBy(s.catalog.Base)'
  replacement: ''
  package: node/holder
  test: TestRepairedFrameCostsOneSnapshot
- name: forced_rebuild_needs_the_replaced_quorum
  file: meta/reconstruction/forced.go
  text: 'state.Roster.Former = e.findReplacedQuorumSet(state, replaced)'
  replacement: ''
  package: testing/incident
  test: TestForcedRebuildOfOneRackTakesNoWriteThatAProofWouldOmit
- name: replaced_quorum_without_a_log
  file: meta/reconstruction/replaced_quorum.go
  text: 'for _, set := range sets {'
  replacement: 'for _, set := range sets[:len(sets)-2] {'
  package: meta/reconstruction
  test: TestEveryProofHearsTwoHoldersOfAForcedRebuild
- name: two_branches_need_a_choice
  file: meta/reconstruction/branches.go
  text: '!slices.ContainsFunc(e.disks, isRival)'
  replacement: 'true'
  package: testing/incident
  test: TestForcedRebuildAsksForABranchAndKeepsIt
- name: members_of_another_branch_need_a_choice
  file: meta/reconstruction/branches.go
  text: 'selected.opened.Contains(e.State.Confirmed)'
  replacement: 'true'
  package: meta/reconstruction
  test: TestProofDoesNotOverrideTheChoiceOfABranch
- name: keep_overrides_a_proof
  file: meta/reconstruction/decision.go
  text: '!e.mayKeep(&result.state.Lineage)'
  replacement: 'false'
  package: meta/reconstruction
  test: TestProofDoesNotOverrideTheChoiceOfABranch
- name: repetition_refuses_keep
  file: meta/reconstruction/branches.go
  text: 'case e.isRepetition():'
  replacement: 'case false:'
  package: testing/incident
  test: TestForcedRebuildAsksForABranchAndKeepsIt
- name: forced_rebuild_awaits_the_archive
  file: meta/reconstruction/archived_lineages.go
  text: '(s.isRead && len(s.lineages) > 0 || s.isOptional)'
  replacement: 'true'
  package: testing/incident
  test: TestForcedRebuildDoesNotSkipTheArchive
- name: archive_error_refuses_a_forced_rebuild
  file: meta/reconstruction/archived_lineages.go
  text: 'case s.isRead || s.isOptional:'
  replacement: 'case true:'
  package: testing/incident
  test: TestForcedRebuildDoesNotSkipTheArchive
- name: promise_is_no_rollback
  file: meta/registration/disk_check.go
  text: 'disk.Epoch = disk.GetEntryEpoch()'
  replacement: ''
  package: testing/incident
  test: TestPromiseWithoutAnEntryNeedsOnlyAQuorumOfOtherNodes
- name: disputed_leader_assigns_nothing
  file: meta/commit/holders.go
  text: 'if p.IsDisputed() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestReplacedServiceThatMeetsAFencedNodeAssignsNothing
- name: reserved_epoch_needs_a_confirmation
  file: meta/registration/promises.go
  text: 'case r.commits.IsConfirmed(r.State.Applied):'
  replacement: 'default:'
  package: testing/incident
  test: TestReplacedServiceThatMeetsAFencedNodeAssignsNothing
- name: proof_exceeds_a_reserved_epoch
  file: meta/reconstruction/evidence.go
  text: 'epochs = append(epochs, state.Lineage.GetReservedEpoch())'
  replacement: '_ = state'
  package: meta/reconstruction
  test: TestProofTakesAnEpochAboveTheReservedOne
- name: late_reservation_supersedes
  file: meta/reconstruction/rebuild.go
  text: 'r.phase == phaseDeciding && (r.archive == nil || r.isArchiveFenced) &&'
  replacement: 'false &&'
  package: meta/reconstruction
  test: TestReservationAfterTheDryRunSupersedesTheRebuild
- name: refused_rebuild_withdraws_its_epoch
  file: meta/reconstruction/rebuild.go
  text: 'err == nil || len(r.fencedEpochs) == 0'
  replacement: 'true'
  package: testing/incident
  test: TestRefusedRebuildLeavesNoFence
- name: dry_run_needs_a_writable_identity
  file: node/held_log.go
  text: 'errors.Is(err, fs.ErrPermission)'
  replacement: 'errors.Is(err, fs.ErrClosed)'
  package: testing/incident
  test: TestDryRunDoesNotCountOnANodeThatCannotSyncTheEpoch
- name: approved_rebuild_keeps_its_reports
  file: meta/reconstruction/repeated.go
  text: 'result.problem = api.ProblemApprovedRebuild'
  replacement: '_ = result'
  package: testing/incident
  test: TestNodeOfAMissedLeadershipDoesNotHaltARepeatedRebuild
- name: repetition_restores_the_definition
  file: meta/reconstruction/repeated.go
  text: 'r.storeDefinition(decision)'
  replacement: ''
  package: testing/incident
  test: TestRepeatedRebuildRestoresWhatTheForcedOneHasMissed
- name: repetition_keeps_later_settings
  file: meta/reconstruction/forced.go
  text: 'state.ForcedDefinition = new(*definition)'
  replacement: ''
  package: testing/incident
  test: TestRepeatedRebuildRestoresWhatTheForcedOneHasMissed
- name: repetition_restores_the_history
  file: meta/state/state.go
  text: 'partition.adoptHistory(change.Proven)'
  replacement: ''
  package: testing/incident
  test: TestRepeatedRebuildRestoresWhatTheForcedOneHasMissed
- name: held_log_names_its_owner
  file: node/holder/holder.go
  text: 'err = opened.checkOwner(options.Owner)'
  replacement: ''
  package: testing/incident
  test: TestHeldLogOfAnotherClusterHaltsNothing
- name: registration_shows_the_held_origin
  file: node/registration.go
  text: 'cmp.Or(identity.Definition.GetOrigin(), n.heldLog.getSummary().Origin)'
  replacement: 'cmp.Or(identity.Definition.GetOrigin())'
  package: testing/incident
  test: TestHeldLogOfAnotherClusterHaltsNothing
- name: held_log_error_lasts
  file: node/holder/local_error.go
  text: 'err = s.probeFiles()'
  replacement: ''
  package: testing/incident
  test: TestErrorOfTheHeldLogLastsUntilItsFilesWork
- name: held_files_are_relocated
  file: node/holder/store.go
  text: 'vfs.NewRelocating(options.FS)'
  replacement: 'options.FS'
  package: testing/incident
  test: TestCorruptInodeInTheHeldLogCostsOneSnapshot
- name: mark_proof_has_no_deadline
  file: meta/planner/3_seal_disk_proofs.go
  text: 'isOverdue && !decision.ReliesOnMark()'
  replacement: 'isOverdue'
  package: testing/incident
  test: TestProofByAMarkHearsEveryLiveHolder
- name: damaged_contradiction_still_stops
  file: node/notices.go
  text: 'isDamaged(err) && found != nil'
  replacement: 'false && found != nil'
  package: testing/incident
  test: TestDamagedNoticeOfAContradictionStopsThePartition
- name: retired_node_serves_nothing
  file: meta/reconstruction/proof.go
  text: ' && !isRetired(logged, model.NodeID(node))'
  replacement: ' && node >= 0'
  package: testing/incident
  test: TestRetiredNodesDoNotDelayAProvenRebuild
- name: node_without_a_copy_served_nothing
  file: meta/reconstruction/evidence.go
  text: 'd.hasCopy() && d.Newest.Epoch'
  replacement: 'd.Newest.Epoch'
  package: testing/incident
  test: TestRetiredNodeThatStartsFirstCostsNoProof
- name: pending_report_covers_a_contradiction
  file: node/replica/clip.go
  text: 'start != 0 && start <= found.First'
  replacement: 'false && start == 0'
  package: testing/incident
  test: TestCopyThatTheReportOfAForcedRebuildCoversStopsNothing
- name: identifiers_outlast_a_view
  file: meta/leadership/view.go
  text: 'now := member.Driver.Now()'
  replacement: 'member.LastID = 0; now := member.Driver.Now()'
  package: testing/incident
  test: TestRaisedEpochReusesNoGrant
- name: fence_keeps_the_stored_run
  file: node/lineage.go
  text: 'n.IsReadOnly() || state.stored.Version != formatVersion'
  replacement: 'true'
  package: testing/incident
  test: TestFenceBeforeARegistrationKeepsTheGeneration
- name: empty_mount_point_is_no_empty_archive
  file: storage/archive/all_lineages.go
  text: '|| !isDirectory {'
  replacement: '|| true {'
  package: testing/incident
  test: TestForcedRebuildTakesNoEmptyMountPointOrDamageForAnEmptyArchive
- name: damaged_lineage_is_no_empty_archive
  file: storage/archive/all_lineages.go
  text: 'len(lineages) < len(objects)'
  replacement: 'false'
  package: testing/incident
  test: TestForcedRebuildTakesNoEmptyMountPointOrDamageForAnEmptyArchive
- name: confirmed_epoch_needs_a_choice
  file: meta/reconstruction/branches.go
  text: '!hasOtherEpoch &&'
  replacement: '(hasOtherEpoch || true) &&'
  package: testing/incident
  test: TestAbandonedForcedRebuildDoesNotDisplaceAProvenOne
- name: merged_periods_stay_ordered
  file: meta/reconstruction/proven_definition.go
  text: 'merged.Settings.IsolationTimeout < merged.Settings.Lease'
  replacement: 'false'
  package: meta/reconstruction
  test: TestMergedDefinitionKeepsTheLeaseWithinTheIsolationTimeout
- name: repetition_follows_a_missed_rebuild
  file: meta/reconstruction/repeated.go
  text: 'r.findContinuedEpoch(kept, rebuild)'
  replacement: 'kept.Epoch'
  package: testing/incident
  test: TestRepeatedRebuildProvesTheLogOfAMissedRebuild
- name: rebuild_registers_the_run_that_a_fence_has_replaced
  file: meta/reconstruction/proof.go
  text: 'held.registerRun(stored, node)'
  replacement: ''
  package: testing/incident
  test: TestRebuildKeepsTheGenerationOfANodeWhoseFenceHasStoredItsRun
