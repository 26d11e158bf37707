- name: remote_mark_is_awaited
  file: node/marks/sender.go
  text: 'marked = min(marked, holder.confirmed)'
  replacement: ''
  package: testing/incident
  test: TestHolderConfirmsOnlyADurableMark
- name: remote_mark_follows_the_sync
  file: node/marks/sender.go
  text: 'holder.sent = s.env.Pipeline.GetDurableLSN()'
  replacement: 'holder.sent = slices.Max(append([]wal.LSN{s.env.Pipeline.GetDurableLSN()}, s.required...))'
  package: testing/incident
  test: TestTornWriteIsNoLie
- name: remote_mark_is_stored_first
  file: node/marks/store.go
  text: 's.env.Pipeline.RunWhenDurable(commit.SyncNow, '
  replacement: 's.env.Replicas.RunAfter(0, '
  package: testing/incident
  test: TestHolderConfirmsOnlyADurableMark
- name: remote_mark_holder_run
  file: node/mark_host.go
  text: ' && exchange.HolderRun == n.identity.current.Run'
  replacement: ''
  package: testing/incident
  test: TestLaterRunOfAHolderConfirmsNoMark
- name: remote_mark_shared_write_set
  file: node/marks/sender.go
  text: 'if holder.state == holderUnshared'
  replacement: 'if false'
  package: testing/incident
  test: TestHolderOutsideEveryWriteSetOfTheNodeReleasesNothing
- name: remote_mark_holder_fence
  file: node/marks/store.go
  text: 'if held.isFenced {'
  replacement: 'if false {'
  package: testing/incident
  test: TestCopyOfARunningNodeEndsTheServiceOfItsWriteSet
- name: remote_mark_holder_log_bounded
  file: node/marks/store.go
  text: 'answer.LSN = 0'
  replacement: ''
  package: testing/incident
  test: TestHolderWithoutItsNewestMarkProvesNothing
- name: remote_mark_holder_generation
  file: meta/state/record.go
  text: 's.GetNode(member.Node).Generation == member.Generation'
  replacement: 'true'
  package: testing/incident
  test: TestHolderWithoutItsNewestMarkProvesNothing
- name: remote_mark_present
  file: meta/recovery/marks.go
  text: 'case mark.LSN == 0:'
  replacement: 'case false:'
  package: testing/incident
  test: TestHolderWithoutItsNewestMarkProvesNothing
- name: remote_mark_is_reached
  file: meta/recovery/marks.go
  text: 'mark.LSN <= run.End'
  replacement: 'true'
  package: testing/incident
  test: TestLogBelowItsMarkProvesNothingAndRaisesAnAlarm
- name: remote_mark_of_member_run
  file: meta/recovery/marks.go
  text: 'verdicts[grant.Run]'
  replacement: 'max(verdicts[grant.Run], verdicts[s.Run])'
  package: meta/recovery
  test: TestOnlyTheMarkOfTheMembersRunCounts
- name: remote_mark_needs_a_witness
  file: meta/recovery/marks.go
  text: 's.Witness && '
  replacement: ''
  package: meta/recovery
  test: TestMarkOfAnotherSurvivorProvesNoWitness
- name: remote_mark_contradicts_an_image
  file: meta/recovery/marks.go
  text: 's.Witness, s.Tail = false, model.TailUnverified'
  replacement: ''
  package: testing/incident
  test: TestIncident40RemoteMarkContradictsAnImageThatAnswersAlone
- name: remote_mark_end_without_padding
  file: node/stop.go
  text: 'state.current.Registered && '
  replacement: ''
  package: testing/incident
  test: TestStopOfAnUnregisteredRunDoesNotExtendTheLog
- name: remote_mark_end_of_same_disk
  file: meta/state/mark_holders.go
  text: ' || marked.Generation != n.Generation'
  replacement: ''
  package: meta/state
  test: TestEndedRunKeepsItsHoldersAndItsEnd
- name: remote_mark_ended_run_is_fixed
  file: meta/state/mark_holders.go
  text: 'node.Address.Run != change.Run'
  replacement: 'false'
  package: meta/state
  test: TestEndedRunKeepsItsHoldersAndItsEnd
- name: remote_mark_outlasts_reclamation
  file: node/log.go
  text: 'live = n.heldMarks.AppendRecords(live)'
  replacement: ''
  package: testing/incident
  test: TestMarksOutlastTheReclamationOfTheHoldersLog
- name: remote_mark_isolation_wait
  file: meta/planner/5_open_leases.go
  text: 'fencedCount >= 2'
  replacement: 'fencedCount >= 1'
  package: testing/incident
  test: TestRebuildFromALoneSurvivorWaitsForTheOldPrimarysIsolation
- name: remote_mark_read_barrier
  file: node/replica/reads.go
  text: 'read.barrier <= r.committed'
  replacement: 'true'
  package: testing/incident
  test: TestCopyOfARunningNodeEndsTheServiceOfItsWriteSet
- name: remote_mark_opens_nothing_directly
  file: meta/planner/5_open_direct.go
  text: 'decision.ReliesOnMark()'
  replacement: 'false'
  package: testing/incident
  test: TestLoneSurvivorAndAFormerCopyWaitForTheOldPrimarysIsolation
- name: missed_mark_is_no_witness
  file: meta/recovery/marks.go
  text: 's.Witness, s.Tail = false, model.TailUnverified'
  replacement: 's.Tail = model.TailUnverified'
  package: testing/incident
  test: TestReachableMarkDisqualifiesEveryRestoredWitness
- name: proof_awaits_live_holders
  file: meta/planner/2_decide.go
  text: 'if p.awaitLiveHolders(record, &decision) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestReachableMarkDisqualifiesEveryRestoredWitness
- name: late_mark_stops_the_partition
  file: meta/leader.go
  text: 'l.marks.StopRefutedPartitions(l.executor.StopRefutedPartitions)'
  replacement: ''
  package: testing/incident
  test: TestMarkThatReturnsAfterTheSealStopsThePartition
- name: proof_keeps_its_marked_runs
  file: meta/state/needed_runs.go
  text: 'isNeeded[witness.Run] = true'
  replacement: '_ = witness'
  package: testing/incident
  test: TestMarkThatReturnsAfterTheSealStopsThePartition
- name: member_keeps_its_marked_run
  file: meta/state/needed_runs.go
  text: 'isNeeded[holder.Run] = true'
  replacement: ''
  package: testing/incident
  test: TestRestartsOfALoneSurvivorKeepItsProofByMark
- name: holder_keeps_recorded_marks
  file: node/marks/store.go
  text: ' || slices.Contains(s.recorded.Grants, held.Mark.Grant)'
  replacement: ''
  package: node
  test: TestHolderKeepsARecordedMarkBehindAnyNumberOfNewerOnes
- name: holder_timeout_follows_own_syncs
  file: node/marks/sender.go
  text: 'timeout + holderSyncCount*s.syncWaits.getExpectedWait()'
  replacement: 'timeout'
  package: testing/incident
  test: TestGeneralOverloadRemovesNoMarkHolder
- name: holder_timeout_follows_late_majority
  file: node/marks/sender.go
  text: 's.env.Replicas.Now() < s.overloadedUntil'
  replacement: 'false'
  package: testing/incident
  test: TestGeneralOverloadRemovesNoMarkHolder
- name: returned_writes_add_to_a_report_from_marks
  file: model/contradiction.go
  text: 'known.IsFromMarks && !known.Approved'
  replacement: 'false && !known.Approved'
  package: testing/incident
  test: TestIncident65ReturningCommittedWritesStopThePartition
- name: narrower_approval_covers_no_mark
  file: model/contradiction.go
  text: '!found.IsFromMarks && known.Approved'
  replacement: 'known.Approved'
  package: testing/incident
  test: TestApprovalOfAReturnedCopyCoversNoLaterMark
- name: refuted_holder_upholds_no_seal
  file: meta/planner/3_seal_disk_proofs.go
  text: 'Run: holder.Run}'
  replacement: 'Run: 0}'
  package: testing/incident
  test: TestMarksOfTwoWitnessesStopThePartitionAcrossTheSeal
- name: reached_mark_outlasts_a_higher_one
  file: meta/planner/3_seal_disk_proofs.go
  text: 'c.IsMarkReached(holder.Grant)'
  replacement: 'false'
  package: testing/incident
  test: TestLateMarkOfAnUnacknowledgedWriteStopsNothing
- name: stopped_holder_is_dropped_at_once
  file: meta/markholders/choice.go
  text: 't.cluster.RequestHeartbeat(owner)'
  replacement: ''
  package: testing/incident
  test: TestFailedHolderStallsFurtherPartitionsOnlyBriefly
- name: holders_avoid_the_racks_of_other_members
  file: meta/markholders/selection.go
  text: 'return risk'
  replacement: 'return 0'
  package: meta/markholders
  test: TestAnyFiveOfTenRacksProve95PercentOfTheirPartitions
- name: late_witness_has_no_later_entry
  file: node/mark_host.go
  text: 'r.GetLastDecree() < proof.Decrees.First && '
  replacement: ''
  package: testing/incident
  test: TestOnlyAnIntactMemberWithoutALaterEntryEndsAStopByMarks
- name: late_witness_is_unclipped
  file: node/mark_host.go
  text: ' && r.GetRecord().Ballot == proof.Ballot'
  replacement: ''
  package: testing/incident
  test: TestOnlyAnIntactMemberWithoutALaterEntryEndsAStopByMarks
- name: late_witness_reaches_its_marks
  file: meta/markholders/late_witness.go
  text: 't.verdicts[absent.Run] == recovery.MarkReached'
  replacement: 't.verdicts[absent.Run] >= recovery.MarkReached'
  package: testing/incident
  test: TestOnlyAnIntactMemberWithoutALaterEntryEndsAStopByMarks
- name: late_witness_is_stored
  file: meta/reconfiguration/executor.go
  text: 'next.DiskProofs = e.marks.CompleteProofs(next)'
  replacement: ''
  package: testing/incident
  test: TestIntactMemberWithoutALaterEntryPreventsAStopByMarks
- name: committed_point_needs_no_mark
  file: node/commit.go
  text: 'if header.Committed != nil { // Nothing awaits'
  replacement: 'if false { // Nothing awaits'
  package: testing/incident
  test: TestWriteSendsOneMarkFromEachMemberToEachHolder
