- name: write_deadline
  file: node/replica/writes.go
  text: 'case write.hasExpired(now):'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident56UnknownWriteNeverOverwritesALaterOne
  simulation: caught
- name: write_deadline_behind_decree_limit
  file: node/replica/writes.go
  text: 'r.advanceWrite(&blocked[0])'
  replacement: 'r.assignDecree(blocked[0].Entry)'
  package: node/replica
  test: TestIncident56NoDecreeAfterTheDeadline
- name: write_ballot
  file: node/replica/writes.go
  text: 'case !r.isServing():'
  replacement: 'case func() bool { request.Deadline.Ballot = r.grantBallot; return !r.isServing() }():'
  package: testing/incident
  test: TestIncident56AttemptIsVoidUnderALaterBallot
  simulation: caught
- name: write_superseded_attempt
  file: node/replica/retries.go
  text: '!r.env.retries.addAttempt(retryKey{r.partition, request.Write}, request.ID)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident56FirstAttemptAfterItsRetryHasNoEffect
  simulation: caught
- name: write_retry_needs_proof_of_absence
  file: node/replica/writes.go
  text: 'if request.Retry != nil && finding != model.FindingAbsent {'
  replacement: 'if false {'
  package: testing/incident
  test: TestIncident56WriteThatAnApprovalMayHaveLostEndsUnknown
  simulation: caught
- name: write_retry_of_later_ballot
  file: node/replica/retries.go
  text: ' || retry.LastBallot > r.grantBallot'
  replacement: ''
  package: node/replica
  test: TestServerSaysNothingAboutALaterBallot
- name: write_receipt_awaits_commit
  file: node/replica/writes.go
  text: 'if write.decree <= r.committed {'
  replacement: 'if true {'
  package: testing/incident
  test: TestIncident56RetryOfAnUncommittedWriteAwaitsItsCommit
  simulation: caught
- name: write_receipts_in_checkpoint
  file: node/receipts/receipts.go
  text: 'if id.Writer != 0 && id.Sequence >= oldest {'
  replacement: 'if false {'
  package: testing/incident
  test: TestIncident56RetryReturnsTheOriginalReceipt
  simulation: caught
- name: write_receipts_carried_forward
  file: node/receipts/receipts.go
  text: 'if receipt.ID.Sequence >= oldestPending[receipt.ID.Writer] {'
  replacement: 'if false {'
  package: testing/incident
  test: TestIncident56RetryReturnsTheOriginalReceipt
  simulation: caught
- name: write_horizon
  file: node/receipts/receipts.go
  text: 'x.horizon = stored.Horizon'
  replacement: ''
  package: node/replica
  test: TestWriteWithARemovedReceiptIsNeverAbsent
- name: write_omitted_receipts
  file: node/receipts/receipts.go
  text: ' || id.Sequence <= x.omittedThrough[id.Writer]'
  replacement: ''
  package: node/replica
  test: TestWriteWithARemovedReceiptIsNeverAbsent
- name: write_approval_before_next_entry
  file: node/receipts/receipts.go
  text: 'if record.LostThrough > last {'
  replacement: 'if record.LostThrough > last && false {'
  package: testing/incident
  test: TestIncident56WriteThatAnApprovalMayHaveLostEndsUnknown
  simulation: caught
- name: write_approval_in_log
  file: node/receipts/receipts.go
  text: 'x.horizon = coverApprovedLoss(record, x.horizon, entry)'
  replacement: '_ = record'
  package: testing/incident
  test: TestIncident56WriteThatAnApprovalMayHaveLostEndsUnknown
- name: write_approval_in_checkpoint
  file: node/receipts/receipts.go
  text: 'builder.Horizon = coverApprovedLoss(record, builder.Horizon, entry)'
  replacement: '_ = record'
  package: testing/incident
  test: TestIncident56WriteThatAnApprovalMayHaveLostEndsUnknown
- name: write_delete_sees_uncommitted
  file: kv/write.go
  text: 'm.findLoggedVersion(write.Entry.Key)'
  replacement: 'm.findCommittedVersion(write.Entry.Key)'
  package: node/replica
  test: TestDeleteSeesTheUncommittedWritesBeforeIt
  simulation: caught
- name: write_clock_drift
  file: network/router/attempts.go
  text: ' - max(elapsed, -elapsed)*model.MaxClockDriftPercent/100'
  replacement: ''
  package: network/router
  test: TestDeadlineHasPassedOnTheSlowestNodeClockAtExpiry
- name: write_unknown_awaits_expiry
  file: network/router/router.go
  text: 'call.deadline = min(call.deadline, call.attempts.GetExpiry())'
  replacement: 'call.deadline = now'
  package: network/router
  test: TestIncident56UnknownFollowsTheDeadlineOnEveryPath
- name: write_refused_retry_proves_nothing
  file: network/router/attempts.go
  text: 'if response.Finding == model.FindingAbsent {'
  replacement: 'if true {'
  package: network/router
  test: TestRefusalOfRetryEndsTheWriteOnlyWithProofOfAbsence
  simulation: caught
- name: write_route_proves_nothing
  file: network/router/routes.go
  text: 'case call.attempts.MayHaveEffect():'
  replacement: ''
  package: network/router
  test: TestRefusalOfRetryEndsTheWriteOnlyWithProofOfAbsence
- name: write_stopped_call_only_asks
  file: network/router/gate.go
  text: 'call.stopCause != nil || '
  replacement: ''
  package: network/router
  test: TestStoppedWriteIsNotAttemptedAgain
- name: write_checker_late_write
  file: tools/history/check_key.go
  text: 'checkWriteOrder(operations)'
  replacement: 'nil'
  package: tools/history
  test: TestIncident56CheckerFindsLateWritesAsASearchDoes
- name: write_unknown_entry_kind
  file: node/replica/storage.go
  text: 'if err := entry.Validate(); err != nil {'
  replacement: 'if err := entry.Validate(); false {'
  package: node/replica
  test: TestIncident57UnknownEntryIsRefused
- name: write_idle_node_probes_its_peers
  file: node/peer_probes.go
  text: 'n.sendProbe(probes.turn, now, n.selectPaddingSize(now))'
  replacement: ''
  package: testing/incident
  test: TestPrimaryThatOnlyTheMetadataServiceReachesIsReplacedWithinTwoLeases
- name: write_not_sent_to_silent_node
  file: network/router/node_link.go
  text: ' && (c.responseDue == 0 || now < c.responseDue)'
  replacement: ''
  package: network/router
  test: TestWriteToSilentNodeIsNotSent
