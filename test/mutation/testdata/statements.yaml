- name: stored_approval_is_not_refused
  file: meta/lossapproval/approver.go
  text: 'case a.findApproval(partition, token) != nil:'
  replacement: 'case loss == nil && a.findApproval(partition, token) != nil:'
  package: testing/incident
  test: TestStoredApprovalIsNotRefusedBesideANewReport
- name: proposed_approval_is_not_refused
  file: meta/lossapproval/approver.go
  text: ' || a.isApprovalProposed(partition)'
  replacement: ''
  package: testing/incident
  test: TestProposedApprovalIsNotRefused
- name: provisional_status_knows_no_holders
  file: meta/commit/holders.go
  text: 'p.Term == 0 || '
  replacement: ''
  package: testing/incident
  test: TestProvisionalStatusAsksForNoHoldersOfTheLog
- name: running_holder_is_not_to_be_emptied
  file: meta/commit/holders.go
  text: 'return p.GetLiveRun(name) != 0 })'
  replacement: 'return false })'
  package: testing/incident
  test: TestNoConditionAdvisesToEmptyARunningNode
- name: key_lookup_awaits_the_tables
  file: meta/diagnosis/table_check.go
  text: 'return source.Tables.VerifiedBytes < source.Tables.TotalBytes'
  replacement: 'return false'
  package: testing/incident
  test: TestNoAnswerOfAKeyLookupOmitsABadBlock
- name: diagnosis_lists_a_pending_approval
  file: meta/diagnosis/surveyor.go
  text: 'len(s.listPendingBlocks(found)) > 0 || '
  replacement: ''
  package: testing/incident
  test: TestDiagnosisListsAnApprovalThatIsNotInEffect
- name: triage_names_a_forced_rebuild
  file: operator/triage/cause.go
  text: 'case partition.IsSuspended:'
  replacement: 'case false:'
  package: testing/incident
  test: TestDiagnosisNamesTheRepeatedRebuild
- name: triage_names_a_pause
  file: operator/triage/cause.go
  text: 'case partition.AwaitsResume:'
  replacement: 'case false:'
  package: testing/incident
  test: TestDiagnosisNamesThePauseThatKeepsAPartitionDead
- name: diagnosis_names_a_starting_node
  file: meta/diagnosis/description.go
  text: 's.members.IsStarting(name) && '
  replacement: 'false && '
  package: testing/incident
  test: TestEmptyRestartNamesTheNodesThatAreStarting
- name: empty_restart_asks_the_quarantine
  file: meta/diagnosis/quarantined_copies.go
  text: 'len(reports) == 0 || len(live) == 0'
  replacement: 'true'
  package: testing/incident
  test: TestEmptyRestartNamesAQuarantinedCopy
- name: key_lookup_needs_read_tables
  file: operator/cli/diagnose_keys.go
  text: ' && len(summary.UnreadPartitions) == 0'
  replacement: ''
  package: operator/cli
  test: TestKeyLookupIsIncompleteWithoutTables
- name: stop_needs_a_link_between_the_rest
  file: meta/maintenance/link_survey.go
  text: 'if !s.hasProbes || '
  replacement: 'if true || '
  package: testing/incident
  test: TestPrimaryIsNotSafeToStopWhileItsBackupsAreCutApart
- name: stop_needs_an_electable_voter
  file: server/meta_stop_check.go
  text: 'if voteCount >= quorumSize {'
  replacement: 'if true {'
  package: server
  test: TestStopNeedsAVoterThatReachesAQuorum
- name: inspect_needs_every_member
  file: operator/inspect/report.go
  text: 'decision.Loss == nil && len(absent) > 0'
  replacement: 'false'
  package: testing/incident
  test: TestInspectProvesNoCopyThatOthersMayHaveSuperseded
- name: inspect_compares_bootstraps
  file: operator/inspect/nodes.go
  text: 'own != 0 && own != origin'
  replacement: 'false'
  package: testing/incident
  test: TestInspectRefusesTheDisksOfTwoBootstraps
- name: caller_asks_the_named_leader
  file: operator/admin/client.go
  text: 'noteLeader(follower.leader)'
  replacement: '_ = follower'
  package: operator/admin
  test: TestLeaderIsFoundAtTheAddressThatAFollowerNames
- name: move_is_not_cancelled_by_a_removal
  file: operator/cli/meta_members.go
  text: 'case current.Role != api.MemberVoter:'
  replacement: 'case true:'
  package: operator/cli
  test: TestUnfinishedMoveIsNotCancelledByARemoval
- name: member_dials_the_probed_peers
  file: meta/consensus/handshake.go
  text: 'm.listUnreachedPeers(received.ProbedPeers)'
  replacement: 'nil'
  package: meta/consensus
  test: TestLinkCheckFindsFollowersThatCannotDialEachOther
- name: new_leader_reads_the_members
  file: server/meta.go
  text: 's.updateMemberList() // The first answers must not wait for its period.'
  replacement: ''
  package: server
  test: TestNewLeaderKnowsTheAppliedMembers
- name: full_record_bounds_no_contradiction
  file: meta/report/missing_reports.go
  text: 'len(record.Contradictions) >= model.MaxContradictionCount && ('
  replacement: 'false && ('
  package: meta/report
  test: TestFullRecordBoundsNoContradictionThatItMayHaveDropped
- name: lookup_allows_for_omitted_losses
  file: operator/triage/keys.go
  text: 'if partition.MayOmitLosses {'
  replacement: 'if false {'
  package: operator/triage
  test: TestReportThatMayOmitLossesCallsNoReceiptSafe
- name: stop_of_the_leader_needs_the_links_of_its_successors
  file: meta/maintenance/link_survey.go
  text: '!slices.Contains(reply.ReachedMembers, voter)'
  replacement: 'reply == nil'
  package: testing/incident
  test: TestLeaderIsNotSafeToStopWhileANodeMissesASuccessor
- name: idle_link_proves_nothing
  file: server/member_link_check.go
  text: ' && link.heardAt >= c.startedAt'
  replacement: ''
  package: server
  test: TestNodeReportsOnlyMembersThatAnsweredAfterTheRequest
- name: start_report_expires
  file: meta/members/monitor.go
  text: 'm.Now() < reportedAt+startReportTimeout'
  replacement: 'reportedAt >= 0'
  package: testing/incident
  test: TestEmptyRestartNamesTheNodesThatAreStarting
- name: drain_awaits_its_last_request
  file: operator/admin/client_endpoints.go
  text: 'callLeader[api.DrainState](requestContext,'
  replacement: 'callLeader[api.DrainState](ctx,'
  package: operator/admin
  test: TestDrainAwaitsTheRequestThatOutlastsItsDeadline
