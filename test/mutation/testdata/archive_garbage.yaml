- name: archive_collection_needs_the_stored_record
  file: storage/archive/garbage.go
  text: ' || !h.isRecordStored()'
  replacement: ''
  package: testing/incident
  test: TestVoidHistoryStaysUntilTheArchiveHasItsSeal
- name: archive_sweep_needs_the_stored_record
  file: storage/archive/sweep.go
  text: ' || !l.isRecordStored()'
  replacement: ''
  package: testing/incident
  test: TestVoidHistoryStaysUntilTheArchiveHasItsSeal
- name: archive_keeps_tables_of_void_checkpoints
  file: storage/archive/garbage.go
  text: 'keepTables(obsolete)'
  replacement: '_ = obsolete'
  package: testing/incident
  test: TestVoidCheckpointKeepsItsTablesUntilItExpires
- name: archive_base_has_expired_tables
  file: storage/archive/garbage.go
  text: 'return object.StoredAt > cutoff'
  replacement: 'return object.StoredAt < 0'
  package: testing/incident
  test: TestCheckpointExpiresOnlyWithItsNewestTable
