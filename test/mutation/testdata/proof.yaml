- name: rule_seal
  file: meta/recovery/decide.go
  text: "if record.Sealed {\n\t\tposition"
  replacement: "if false {\n\t\tposition"
  package: meta/recovery
  test: TestProvenDecisions
  simulation: caught
- name: rule_witness_in_write_set
  file: meta/recovery/decide.go
  text: 'if !survivor.Witness {'
  replacement: 'if false {'
  package: testing/incident
  test: TestIncident01OnlyStaleCopyStaysDead
  simulation: caught
- name: rule_unbounded_tail_is_no_witness
  file: meta/recovery/survivor.go
  text: 'evidence.Tail != model.TailUnbounded'
  replacement: 'true'
  package: meta/recovery
  test: TestUnprovenDecisions
  simulation: caught
- name: rule_verified_tail
  file: meta/recovery/decide.go
  text: 'if survivor.Tail == model.TailVerified {'
  replacement: 'if true {'
  package: testing/incident
  test: TestIncident02LastReplicaWithLostTailTruncatesNobody
  simulation: caught
- name: rule_verified_tail_suffices
  file: meta/recovery/decide.go
  text: 'case len(verified) > 0:'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident03OneOfLastTwoReplicasIsProvenAlone
  simulation: caught
- name: rule_primary_of_this_ballot
  file: meta/recovery/decide.go
  text: 'survivor.PrimaryBallot == record.Ballot'
  replacement: 'survivor.PrimaryBallot != 0'
  package: meta/recovery
  test: TestProvenDecisions
  simulation: caught
- name: rule_verified_needs_only_the_second_lowest
  file: meta/recovery/decide.go
  text: 'ends[min(1, len(ends)-1)]'
  replacement: 'ends[len(ends)-1]'
  package: testing/incident
  test: TestDamagedEntryOfOnlyTheVerifiedWitnessNeedsNoApproval
  simulation: caught
- name: rule_verified_needs_the_second_lowest
  file: meta/recovery/decide.go
  text: 'ends[min(1, len(ends)-1)]'
  replacement: 'slices.MinFunc(verified, compareDecrees)'
  package: testing/incident
  test: TestVerifiedTailVoidsNoDamagedEntryOfTheOtherWitness
- name: rule_two_witnesses_suffice
  file: meta/recovery/decide.go
  text: 'case len(ends) >= 2:'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident09PowerCutDuringWritesNeedsNoApproval
  simulation: caught
- name: rule_longest_witness
  file: meta/recovery/decide.go
  text: 'ends[1], ends[len(ends)-1]'
  replacement: 'ends[0], ends[0]'
  package: testing/incident
  test: TestIncident32LongestWitnessWins
  simulation: caught
- name: rule_second_lowest
  file: meta/recovery/decide.go
  text: 'RuleTwoWitnesses, ends[1],'
  replacement: 'RuleTwoWitnesses, ends[0],'
  package: meta/recovery
  test: TestDamagedDecisions
  simulation: caught
- name: rule_rebuilt_needs_all_copies
  file: meta/recovery/decide.go
  text: 'len(survivors) < len(record.Copies)'
  replacement: 'false'
  package: meta/recovery
  test: TestUnprovenDecisions
- name: rule_rebuilt_keeps_longest
  file: meta/recovery/decide.go
  text: 'slices.MaxFunc(survivors'
  replacement: 'slices.MinFunc(survivors'
  package: meta/recovery
  test: TestProvenDecisions
- name: rule_damaged_entry
  file: meta/recovery/readable.go
  text: '!span.Damaged && '
  replacement: ''
  package: meta/recovery
  test: TestDamagedDecisions
  simulation: caught
- name: rule_evidence_epoch
  file: meta/recovery/decide.go
  text: 'item.Epoch == record.Epoch'
  replacement: 'true'
  package: meta/recovery
  test: TestEvidenceOfAnotherEpochOrPartitionIsIgnored
- name: tail_power_cut
  file: node/identity.go
  text: '&& !stored.TrustFsync'
  replacement: '&& false'
  package: testing/incident
  test: TestIncident02LastReplicaWithLostTailTruncatesNobody
  simulation: caught
- name: tail_mark_matches
  file: node/identity.go
  text: 'max(expected.MinLastLSN, lsn)'
  replacement: 'expected.MinLastLSN'
  package: node
  test: TestTailIsVerifiedOnlyByAMatchingMarkOrMarker
  simulation: caught
- name: tail_marker_matches
  file: node/identity.go
  text: 'MinLastLSN: wal.LSN(stored.LastLSN), '
  replacement: ''
  package: node
  test: TestTailIsVerifiedOnlyByAMatchingMarkOrMarker
  simulation: caught
- name: tail_mark_names_run
  file: node/identity.go
  text: 'isEnd && '
  replacement: '(isEnd || lsn > 0) && '
  package: node
  test: TestTailIsVerifiedOnlyByAMatchingMarkOrMarker
  simulation: missed
- name: tail_mark_before_identity
  file: node/registration.go
  text: 'n.storeHighWaterMark(n.pipeline.GetDurableLSN())'
  replacement: ''
  package: testing/incident
  test: TestProcessCrashAtAnyStepOfStartKeepsTailVerified
- name: tail_mark_before_ack
  file: node/commit.go
  text: 'n.storeHighWaterMark(durable)'
  replacement: ''
  package: node
  test: TestMarkCoversEveryDurableRecord
  simulation: caught
- name: tail_stays_unverified
  file: model/identity.go
  text: 'tailEpoch == i.TailEpoch'
  replacement: 'tailEpoch+1 >= i.TailEpoch'
  package: testing/incident
  test: TestIncident24TailStaysUnverifiedAcrossRestarts
  simulation: caught
- name: clip_evidence
  file: meta/recovery/survivor.go
  text: 'if span.Last.Decree <= bound {'
  replacement: 'if true {'
  package: meta/recovery
  test: TestSurvivorsAreClippedBySeals
  simulation: caught
- name: clip_checkpoint
  file: meta/recovery/survivor.go
  text: 'if !record.IsValid(s.GetPrepared(), settled.Decree) {'
  replacement: 'if false {'
  package: meta/recovery
  test: TestUnprovenDecisions
  simulation: caught
- name: clip_committed
  file: meta/recovery/survivor.go
  text: 'survivor.Committed = prepared'
  replacement: '_ = prepared'
  package: meta/recovery
  test: TestSurvivorsAreClippedBySeals
  simulation: caught
- name: clip_log
  file: node/replica/replica.go
  text: "\tr.clipLog(previous)"
  replacement: '_ = previous'
  package: testing/incident
  test: TestIncident25SealVoidsEntriesOfLostTruncation
  simulation: caught
- name: clip_donated_entries
  file: node/replica/assembly.go
  text: '!isValid(entries[len(entries)-1].Position())'
  replacement: 'false'
  package: node/replica
  test: TestAssemblerUsesNoVoidDonation
  simulation: caught
- name: clip_donated_checkpoint
  file: node/replica/assembly.go
  text: 'isValid(reply.Checkpoint.Position)'
  replacement: 'true'
  package: node/replica
  test: TestAssemblerUsesNoVoidDonation
  simulation: caught
- name: floor
  file: meta/recovery/decide.go
  text: 'end.required.Decree < decision.Floor'
  replacement: 'false'
  package: meta/recovery
  test: TestUnprovenDecisions
  simulation: missed
- name: floor_saved_committed
  file: meta/recovery/decide.go
  text: 'max(savedCommitted, '
  replacement: 'max(0, '
  package: meta/recovery
  test: TestUnprovenDecisions
- name: floor_last_seal
  file: meta/recovery/decide.go
  text: ', record.LastSeal().Position.Decree)}'
  replacement: ')}'
  package: meta/recovery
  test: TestUnprovenDecisions
- name: floor_survivor_committed
  file: meta/recovery/decide.go
  text: 'max(decision.Floor, survivor.Committed.Decree)'
  replacement: 'max(decision.Floor)'
  package: meta/recovery
  test: TestUnprovenDecisions
- name: floor_reset_by_approval
  file: meta/state/state.go
  text: 'partition.Committed = record.LastSeal().Position.Decree'
  replacement: ''
  package: testing/incident
  test: TestIncident31ApprovalResetsFloor
  simulation: caught
- name: floor_progress_of_this_ballot
  file: meta/state/state.go
  text: '!partition.Record.Sealed && partition.Record.Ballot == progress.Ballot'
  replacement: 'true'
  package: meta/state
  test: TestProgressCountsOnlyForTheOpenBallot
  simulation: caught
- name: assembly_is_durable
  file: node/replica/assembly.go
  text: 'r.prepared < assembly.target.Decree || '
  replacement: ''
  package: node/replica
  test: TestAssemblyCompletesOnlyWhenTheSealedPositionIsDurable
  simulation: caught
- name: assembly_before_service
  file: meta/planner/4_assemble.go
  text: 'case request != nil:'
  replacement: "case p.IsLive(holder.Node) && request == nil:\n\t\t\tcomplete = append(complete, holder)\n\t\tcase request != nil:"
  package: testing/incident
  test: TestIncident04PartlyAssembledCopyIsNoWitness
  simulation: caught
- name: token_partition_prefix
  file: meta/recovery/loss.go
  text: '"p%d-%x", record.Partition,'
  replacement: '"p%d-%x", 0,'
  package: meta/recovery
  test: TestLossReportOfEachSource
- name: token_partition_in_hash
  file: meta/recovery/loss.go
  text: 'hash, record.Partition,'
  replacement: 'hash,'
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_epoch
  file: meta/recovery/loss.go
  text: 'record.Epoch, kept,'
  replacement: 'kept,'
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_position
  file: meta/recovery/loss.go
  text: 'kept = decision.Point'
  replacement: ''
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_first_decree
  file: meta/recovery/loss.go
  text: 'kept, l.First,'
  replacement: 'kept,'
  redundant: 'The first decree is the one after the position, which token_position covers.'
- name: token_last_decree
  file: meta/recovery/loss.go
  text: 'kept, l.First, l.Last)'
  replacement: 'kept, l.First)'
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_block_file
  file: meta/recovery/loss.go
  text: 'hash, block.File,'
  replacement: 'hash,'
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_block_index
  file: meta/recovery/loss.go
  text: 'block.File, block.Block)'
  replacement: 'block.File)'
  package: meta/recovery
  test: TestTokenBindsWhatAnApprovalLoses
- name: token_checked_by_survey
  file: meta/lossapproval/approver.go
  text: 'case !matchesToken(loss, token):'
  replacement: 'case false:'
  package: testing/incident
  test: TestWrongTokenFencesNothing
- name: token_checked_after_fence
  file: meta/lossapproval/plan.go
  text: '!matchesToken(decision.Loss, pending.token)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident07CopyThatArrivesDuringApprovalInvalidatesToken
  simulation: caught
- name: diagnosis_does_not_fence
  file: node/heartbeat.go
  text: 'if item.Ballot != 0 {'
  replacement: "if fence.Survey != 0 {\n\t\t\titem.Ballot = n.getOrEmptyReplica(item.Partition).GetPromised() + 1\n\t\t}\n\t\tif item.Ballot != 0 {"
  package: testing/incident
  test: TestDiagnoseChangesNothing
- name: diagnosis_does_not_write
  file: node/heartbeat.go
  text: 'if item.Ballot != 0 {'
  replacement: "if fence.Survey != 0 {\n\t\t\tn.appendRecord(&model.LogHeader{Revision: &n.identity.newest}, nil)\n\t\t}\n\t\tif item.Ballot != 0 {"
  package: testing/incident
  test: TestDiagnoseChangesNothing
- name: rule_mark_keeps_longest
  file: meta/recovery/decide.go
  text: 'slices.MaxFunc(ends, compareDecrees)'
  replacement: 'slices.MinFunc(verified, compareDecrees)'
  package: testing/incident
  test: TestIncident40MarkNeverBeatsALongerHistory
- name: rule_two_running_members
  file: meta/recovery/decide.go
  text: 'len(uninterrupted) >= 2'
  replacement: 'len(uninterrupted) >= 1'
  package: meta/recovery
  test: TestProvenDecisions
- name: rule_lowest_running_member
  file: meta/recovery/decide.go
  text: 'slices.MinFunc(uninterrupted'
  replacement: 'slices.MaxFunc(uninterrupted'
  package: meta/recovery
  test: TestProvenDecisions
- name: mark_waits_for_live_witness
  file: meta/planner/2_decide.go
  text: 'p.lacksLiveMember(record)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident40MarkWaitsForEveryLiveWitness
- name: mark_waits_for_starting_witness
  file: meta/planner/2_decide.go
  text: 'len(witnesses) == 1 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestIncident40MarkNeverBeatsALongerHistory
- name: mark_on_tmpfs
  file: server/mark.go
  text: 'kind != unix.TMPFS_MAGIC &&'
  replacement: 'false &&'
  package: operator/cli
  test: TestIncident40MarkOutsideTmpfsIsRefused
- name: short_log_is_no_witness
  file: node/identity.go
  text: 'isShort := replay.LastLSN < expected.MinLastLSN'
  replacement: 'isShort := false'
  package: testing/incident
  test: TestIncident45ShortLogIsNoWitness
- name: lost_file_is_refused
  file: node/disk_state.go
  text: 'case f.log.Loss != nil:'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident45NoMishandledFileLosesAWriteSilently
- name: older_log_is_refused
  file: node/disk_state.go
  text: 'case f.isLogOlder():'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident45NoMishandledFileLosesAWriteSilently
- name: restored_log_resumes
  file: node/disk_state.go
  text: "case f.isLogRestored():\n\t\trestored"
  replacement: "case false:\n\t\trestored"
  package: testing/incident
  test: TestIncident45NoMishandledFileLosesAWriteSilently
- name: identity_from_log
  file: node/disk_state.go
  text: "case f.logged.RunCount > f.stored.RunCount: //"
  replacement: "case f.identityErr == nil && f.logged.RunCount > f.stored.RunCount: //"
  package: testing/incident
  test: TestIncident45IdentityIsTakenFromTheLog
- name: older_identity_from_log
  file: node/disk_state.go
  text: "case f.logged.RunCount > f.stored.RunCount: //"
  replacement: "case f.identityErr != nil: //"
  package: testing/incident
  test: TestIncident45IdentityIsTakenFromTheLog
- name: tables_need_identity
  file: node/disk_state.go
  text: ' || f.hasTables'
  replacement: ''
  package: testing/incident
  test: TestIncident45TablesWithoutIdentityAndLogAreRefused
- name: local_error_ends_roles
  file: node/log.go
  text: ' || n.getLocalError() != nil'
  replacement: ''
  package: testing/incident
  test: TestIncident51LocalErrorEndsRolesAndIsNamed
- name: exhaustion_is_no_local_error
  file: node/files.go
  text: '!vfs.IsExhausted(err) && '
  replacement: ''
  package: testing/incident
  test: TestIncident43ExhaustionIsNoLocalErrorAndNoDamage
- name: exhaustion_is_retried
  file: node/identity.go
  text: 'case vfs.IsExhausted(err):'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident43ExhaustionIsNoLocalErrorAndNoDamage
- name: former_copy_asks_for_record
  file: node/load.go
  text: 'n.noteReplayedCopy(r)'
  replacement: ''
  package: testing/incident
  test: TestDecommissionedNodeQuarantinesTheLostWritesOfADegradedPartition
- name: damaged_item_keeps_tables
  file: node/quarantine.go
  text: 'range n.store.ListFiles(partition) {'
  replacement: 'range n.store.ListFiles(partition)[:0] {'
  package: testing/incident
  test: TestDamagedQuarantineItemKeepsItsTables
- name: short_log_is_not_unbounded
  file: node/identity.go
  text: 'if replay.UnidentifiedLoss {'
  replacement: 'if replay.UnidentifiedLoss || isShort {'
  package: testing/incident
  test: TestImageThatLosesItsCatchUpIsStillAWitness
