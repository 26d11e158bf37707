- name: receipt_needs_two_copies
  file: node/replica/retries.go
  text: 'r.primary == nil && receipt.Decree > r.getReplicatedPosition().Decree'
  replacement: 'false'
  package: testing/incident
  test: TestLoneReaderGivesNoReceiptForAnEntryOnOneDisk
- name: assembly_shows_no_second_copy
  file: node/replica/outcomes.go
  text: ' && !r.record.Sealed'
  replacement: ''
  package: testing/incident
  test: TestLoneReaderGivesNoReceiptForAnEntryOnOneDisk
- name: absence_needs_two_disks
  file: node/replica/outcomes.go
  text: ' || r.isAbsenceFinal(retry)'
  replacement: ' || true'
  package: testing/incident
  test: TestLoneReaderDoesNotRefuseAWriteThatARebuildCanRevive
- name: absence_needs_every_assigned_entry
  file: node/replica/outcomes.go
  text: 'r.log.getLast() == r.outcomes.primaryEnd'
  replacement: 'true'
  package: node/replica
  test: TestFormerPrimaryProvesAbsenceOnlyIfTheSealKeptAllItsEntries
- name: failed_condition_needs_final_absence
  file: node/replica/evaluation.go
  text: ' && write.mayBeRevived'
  replacement: ' && false'
  package: testing/incident
  test: TestNewPrimaryFailsNoRetriedConditionBeforeTwoDisksHaveTheSeal
- name: seal_is_synced_by_primary
  file: node/replica/outcomes.go
  text: ' && r.releasedLSN >= r.outcomes.grantLSN'
  replacement: ''
  package: testing/incident
  test: TestNewPrimaryFailsNoRetriedConditionBeforeTwoDisksHaveTheSeal
- name: seal_is_synced_by_backup
  file: node/replica/follower.go
  text: ', grantLSN: r.outcomes.grantLSN'
  replacement: ''
  package: testing/incident
  test: TestNewPrimaryFailsNoRetriedConditionBeforeTwoDisksHaveTheSeal
- name: missed_opening_is_no_contradiction
  file: node/replica/assembly.go
  text: 'reply.Checkpoint.Position.Decree > assembly.target.Decree'
  replacement: 'false'
  package: testing/incident
  test: TestAssemblerThatMissesTheOpeningKeepsItsCopy
