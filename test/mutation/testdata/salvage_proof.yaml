- name: salvage_needs_a_shared_position
  file: storage/engine/salvage.go
  text: 'return nil, through.Decree <= r.findSharedDecree()'
  replacement: 'return nil, true'
  package: storage/engine
  test: TestSalvageTakesNothingFromAnotherHistory
- name: salvage_refuses_records_beyond_the_shared_position
  file: storage/table/salvage_filter.go
  text: 'err == nil && !isHidden && !isProven'
  replacement: 'false'
  package: storage/engine
  test: TestCheckpointBeyondALostTableSalvagesWhatItsDigestProves
- name: salvage_omits_the_keys_of_damaged_entries
  file: storage/table/salvage_filter.go
  text: 'm.salvage.Excluded.Contains(r.key)'
  replacement: 'false'
  package: storage/engine
  test: TestDamageOfADonorCostsOnlyItsOwnKeys
- name: salvage_keeps_the_donors_lost_keys_damaged
  file: storage/engine/salvage_donor_damage.go
  text: 'slices.Concat(unreadable, absent, excluded)'
  replacement: 'slices.Concat(unreadable[:0], absent, excluded)'
  package: storage/engine
  test: TestDamageOfADonorCostsOnlyItsOwnKeys
- name: salvage_keeps_the_keys_of_an_absent_table_damaged
  file: storage/engine/salvage_donor_damage.go
  text: 'slices.Concat(unreadable, absent, excluded)'
  replacement: 'slices.Concat(unreadable, excluded)'
  package: storage/engine
  test: TestSalvageOmitsATableThatItsDonorLacks
- name: salvage_refuses_a_foreign_approval
  file: node/salvage/attempt.go
  text: ' && !s.hasForeignApproval(checkpoint)'
  replacement: ''
  package: testing/incident
  test: TestSalvageRefusesTheApprovalsOfAnotherBranch
- name: salvage_refuses_a_foreign_lost_entry
  file: node/salvage/attempt.go
  text: 'entry.Kind == model.EntryLost && s.isForeignLoss('
  replacement: 'false && s.isForeignLoss('
  package: testing/incident
  test: TestSalvageRefusesTheApprovalsOfAnotherBranch
- name: salvage_checks_the_disk_space
  file: node/salvage/attempt.go
  text: '!s.env.Tables.HasSpaceForSalvage(s.partition, request, inputs)'
  replacement: 'false'
  package: testing/incident
  test: TestSalvageAwaitsDiskSpace
- name: salvage_asks_for_each_candidate
  file: node/salvage/attempt.go
  text: 'reply.HasLaterCandidate'
  replacement: 'false'
  package: testing/incident
  test: TestOlderItemDoesNotHideABetterOne
- name: salvage_of_an_orphan_is_no_progress
  file: storage/engine/salvage.go
  text: 'merge.HasLastingRecord()'
  replacement: 'len(result.Output) > 0'
  package: storage/engine
  test: TestSalvageCountsNoOrphanAsProgress
