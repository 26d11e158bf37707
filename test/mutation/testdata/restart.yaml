- name: unreadable_catalog_is_no_witness
  file: storage/wal/loss.go
  text: 'r.isUnreadable && !expected.IsEndKnown'
  replacement: 'false'
  package: testing/incident
  test: TestIncident62LogWithoutAReadableCatalogIsNoWitness
- name: unknown_log_end_is_stored
  file: storage/wal/open.go
  text: 'if replayed.isEndUnknown {'
  replacement: 'if replayed.Loss != nil {'
  package: storage/wal
  test: TestIncident62OnlyAKnownEndReplacesAnUnreadableCatalog
- name: unreadable_tail_is_stored
  file: storage/wal/loss.go
  text: ' || r.hasUnreadableTail()'
  replacement: ''
  package: storage/wal
  test: TestUnreadableTailIsStillALossAfterItsErasure
- name: unreadable_file_may_be_newer
  file: storage/wal/inventory.go
  text: 'err != nil && !errors.Is(err, syscall.EISDIR)'
  replacement: 'errors.Is(err, syscall.EMFILE)'
  package: storage/wal
  test: TestUnreadableFileMayBeNewerThanTheCatalog
- name: direct_open_needs_the_point
  file: meta/planner/5_open_direct.go
  text: 'survivor.HasHistory(point) && '
  replacement: ''
  package: testing/incident
  test: TestCopyBelowTheRecoveryPointIsAssembledFirst
- name: direct_open_needs_intact_entries
  file: meta/recovery/survivor.go
  text: ' && s.CountDamagedEntries() == 0'
  replacement: ''
  package: testing/incident
  test: TestCopyBelowTheRecoveryPointIsAssembledFirst
- name: direct_open_needs_known_tail
  file: meta/planner/5_open_direct.go
  text: 'survivor.Witness || '
  replacement: 'true || '
  package: testing/incident
  test: TestUnverifiedFormerCopyIsAssembledFirst
- name: direct_open_waits_for_lease
  file: meta/planner/5_open_direct.go
  text: ' || p.mayPrimaryServe(record)'
  replacement: ''
  package: testing/incident
  test: TestPrimaryWithALeasePreventsADirectOpening
- name: direct_open_stops_renewals
  file: meta/liveness/lease.go
  text: ' && t.proposals.GetAppliedCount() >= session.renewalBarrier'
  replacement: ''
  package: testing/incident
  test: TestPrimaryGetsNoRenewalDuringADirectOpening
- name: new_member_commits_the_seal
  file: node/replica/replica.go
  text: 'r.commitSeal()'
  replacement: ''
  package: testing/incident
  test: TestWitnessesAtTheRecoveryPointOpenInOneRecord
- name: new_member_holds_the_seal
  file: node/replica/replica.go
  text: '!r.holdsSeal()'
  replacement: 'false'
  package: node/replica
  test: TestCopyWithoutTheSealedPositionRefusesMembership
