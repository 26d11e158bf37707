- name: read_without_lease_reflects_barrier
  file: node/replica/reads.go
  text: 'read.barrier > r.committed'
  replacement: 'false'
  package: testing/incident
  test: TestReadWithoutALeaseReflectsTheWriteThatItAwaited
- name: read_barrier_outlasts_renewal
  file: node/replica/reads.go
  text: 'r.env.HasLease() && barrier <= r.committed'
  replacement: 'r.env.HasLease()'
  package: node/replica
  test: TestScanThatBeganWithoutALeaseAwaitsItsBarrier
- name: lease_of_copied_primary
  file: meta/planner/5_open_leases.go
  text: 'return AddDrift(lease.FormerRenewedAt, view.Definition.Settings.Lease)'
  replacement: 'return 0'
  package: testing/incident
  test: TestCopyOfARunningPrimaryWaitsOutItsLease
- name: lone_image_awaits_mark_holders
  file: meta/planner/2_decide.go
  text: 'return len(unheard) > 0'
  replacement: 'return false'
  package: testing/incident
  test: TestLoneImageWaitsForAMarkHolderThatIsStarting
- name: approval_records_unfenced_primary
  file: meta/planner/3_seal.go
  text: 'len(members) < 2'
  replacement: 'len(members) < 1'
  package: testing/incident
  test: TestApprovalOfALoneWitnessWaitsForTheOldPrimarysIsolation
- name: approved_reader_awaits_unfenced_primary
  file: meta/planner/4_assemble.go
  text: 'record.LastSeal().Approved && p.awaitUnfencedPrimary(record, p.shortage.complete)'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalOfALoneWitnessWaitsForTheOldPrimarysIsolation
- name: partial_table_discards_inherited_error
  file: storage/table/handle.go
  text: '_ = file.Sync()'
  replacement: ''
  package: storage/transfer
  test: TestIncident38FetchResumesAfterAnInheritedWriteBackError
- name: verified_copy_awaits_unfenced_primary
  file: meta/recovery/marks.go
  text: 'd.IsFromDisks && index >= 0'
  replacement: 'd.Rule == RuleRemoteMark && index >= 0'
  package: testing/incident
  test: TestCopyWithMemoryWaitsForTheOldPrimarysIsolation
- name: direct_opening_requires_prepared_checkpoint
  file: meta/recovery/survivor.go
  text: ' && !s.IsUnprepared'
  replacement: ''
  package: testing/incident
  test: TestFetchedCheckpointIsNoHistoryUntilItsStateIsDurable
- name: primary_without_holders_confirms_no_read
  file: node/replica/reads.go
  text: 'r.env.IsIsolated() || r.env.HasLostHolders()'
  replacement: 'r.env.IsIsolated()'
  package: testing/incident
  test: TestFencedHoldersEndTheReadsOfARunningOriginal
- name: backup_without_holders_confirms_no_read
  file: node/replica/follower.go
  text: 'prepare.Check > follower.next.Check && !r.env.HasLostHolders()'
  replacement: 'prepare.Check > follower.next.Check'
  package: testing/incident
  test: TestFencedHoldersEndTheReadsOfARunningOriginal
- name: fenced_holder_echoes_no_ping
  file: node/marks/pings.go
  text: 'held == nil || !held.isFenced'
  replacement: 'held == nil || true'
  package: testing/incident
  test: TestFencedHoldersEndTheReadsOfARunningOriginal
- name: restarted_holder_echoes_no_ping
  file: node/mark_host.go
  text: 'ping.HolderRun == n.identity.current.Run'
  replacement: 'true'
  package: testing/incident
  test: TestRestartedHoldersEchoNoPing
- name: opening_awaits_ping_timeout
  file: meta/planner/5_open_leases.go
  text: 'AddDrift(max(fencedAt, renewedAt), model.HolderPingTimeout)'
  replacement: 'fencedAt'
  package: testing/incident
  test: TestFencedHoldersEndTheReadsOfARunningOriginal
- name: opening_needs_two_fenced_holders
  file: meta/markholders/evidence.go
  text: 'holder.IsPinged && t.IsReached(holder.Grant) {'
  replacement: 'holder.IsPinged && t.IsReached(holder.Grant) { times = append(times, 0);'
  package: testing/incident
  test: TestCopyOfARunningNodeEndsTheServiceOfItsWriteSet
