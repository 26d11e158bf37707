- name: unconfirmed_epoch_is_no_rollback
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Epoch = earlier.GetEntryEpoch()'
  replacement: ''
  package: testing/incident
  test: TestEntriesOfAnAbandonedRebuildHaltNothing
- name: unconfirmed_epoch_needs_the_possible_holders
  file: meta/registration/unconfirmed_epochs.go
  text: 'if len(unheard) > 0 &&'
  replacement: 'if len(unheard) < 0 &&'
  package: testing/incident
  test: TestUnconfirmedEpochAwaitsEveryPossibleHolder
- name: unconfirmed_epoch_shows_what_it_continues
  file: meta/registration/unconfirmed_epochs.go
  text: 'earlier.Newest, earlier.LineageEnd = *first.ReportsFrom,'
  replacement: 'earlier.Newest, earlier.LineageEnd, _ = model.Revision{}, model.Revision{},'
  package: testing/incident
  test: TestUnconfirmedEpochHidesNoEarlierEntry
- name: unconfirmed_epoch_spares_the_only_witness
  file: meta/registration/unconfirmed_epochs.go
  text: 'r.dependsOnUnconfirmedDisks); index >= 0'
  replacement: 'r.dependsOnUnconfirmedDisks); index < -1'
  package: testing/incident
  test: TestUnconfirmedEpochOfTheOnlyWitnessHalts
