- name: unconfirmed_epoch_is_no_rollback
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Epoch = earlier.GetEntryEpoch()'
  replacement: ''
  package: testing/incident
  test: TestEntriesOfAnAbandonedRebuildHaltNothing
- name: unconfirmed_epoch_needs_the_possible_holders
  file: meta/registration/unconfirmed_epochs.go
  text: 'len(unheard) > 0 &&'
  replacement: 'len(unheard) < 0 &&'
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: unconfirmed_epoch_shows_what_it_continues
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Newest, earlier.LineageEnd = *first.ReportsFrom,'
  replacement: 'earlier.Newest, earlier.LineageEnd, _ = model.Revision{}, model.Revision{},'
  package: testing/incident
  test: TestUnconfirmedEpochHidesNoEarlierEntry
- name: unconfirmed_epoch_spares_the_best_copy
  file: meta/registration/unconfirmed_epochs.go
  text: 'r.dependsOnUnconfirmedDisks); index >= 0'
  replacement: 'r.dependsOnUnconfirmedDisks); index < -1'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses
- name: unconfirmed_epoch_spares_a_member
  file: meta/registration/unconfirmed_epochs.go
  text: 'r.hasUnconfirmedMember); index >= 0'
  replacement: 'r.hasUnconfirmedMember); index < -1'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoMemberOfAWriteSet
- name: unconfirmed_epoch_needs_two_witnesses
  file: meta/registration/unconfirmed_epochs.go
  text: 'witnessCount >= 2'
  replacement: 'witnessCount >= 0'
  package: testing/incident
  test: TestUnconfirmedEpochCostsNoFormerMemberOfAPartitionWithoutWitnesses
