- name: contradiction_is_found
  file: node/replica/clip.go
  text: 'r.record.IsVoid(settled) && '
  replacement: 'false && '
  package: testing/incident
  test: TestIncident65ReturningCommittedWritesStopThePartition
- name: contradiction_needs_no_approval
  file: node/replica/clip.go
  text: ' && !r.record.MayBeApprovedLoss(settled)'
  replacement: ''
  package: node/replica
  test: TestVoidEntriesAreNoContradictionInDoubt
- name: contradiction_needs_no_pruned_approval
  file: model/contradiction.go
  text: ' || seal.Pruned == PrunedApproved'
  replacement: ''
  package: node/replica
  test: TestVoidEntriesAreNoContradictionInDoubt
- name: contradiction_above_approved_range
  file: model/contradiction.go
  text: 'position.Decree <= r.LostThrough && '
  replacement: ''
  package: testing/incident
  test: TestIncident65EarlierApprovalCoversNoLaterLoss
- name: contradiction_of_digests
  file: node/replica/contradiction.go
  text: 'settled.Decree > 0 && '
  replacement: 'false && '
  package: testing/incident
  test: TestIncident65DigestConflictStopsThePartitionAfterItsSealIsPruned
- name: contradiction_of_a_seal
  file: model/contradiction.go
  text: 'position.Ballot > seal.Position.Ballot || '
  replacement: ''
  package: node/replica
  test: TestCommittedEntryOfABallotAfterTheSealedOneIsAContradiction
- name: contradiction_needs_a_complete_donor
  file: node/replica/assembly.go
  text: ' && reply.Last == assembly.target'
  replacement: ''
  package: node/replica
  test: TestOnlyADonorAtTheSealContradictsAnAssembler
- name: contradiction_precedes_truncation
  file: node/replica/contradiction.go
  text: "\tr.isContradicted = true\n"
  replacement: "\tremove()\n"
  package: node/replica
  test: TestContradictedLogStaysUntilTheContradictionIsStored
- name: contradiction_outlasts_the_run
  file: node/quarantine.go
  text: 'return n.loadNotices()'
  replacement: 'return nil'
  package: testing/incident
  test: TestIncident65ContradictionOutlastsACrashBeforeItsReport
- name: contradiction_stops_the_server
  file: node/replica/writes.go
  text: 'case r.record.IsStopped():'
  replacement: 'case false:'
  package: testing/incident
  test: TestIncident65ReturningCommittedWritesStopThePartition
- name: assembly_ends_at_the_seal
  file: node/replica/assembly.go
  text: 'reply.Checkpoint.Position.Decree > assembly.target.Decree'
  replacement: 'false'
  package: node/replica
  test: TestAssemblerTakesNoCheckpointBeyondItsSeal
