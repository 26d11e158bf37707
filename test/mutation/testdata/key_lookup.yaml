- name: key_lookup_covers_a_restore
  file: meta/report/events.go
  text: '!restored.Time.Before(query.Since)'
  replacement: 'false'
  package: testing/incident
  test: TestKeyLookupMatchesWritesThatARestoreOmits
- name: restore_skips_the_later_terms_of_its_source
  file: meta/archive_restore.go
  text: 'offset += restoreTermLead'
  replacement: ''
  package: testing/incident
  test: TestKeyLookupMatchesWritesThatARestoreOmits
- name: purge_keeps_a_damaged_partition
  file: operator/cli/quarantine_purge.go
  text: 'listed.Damaged || '
  replacement: ''
  package: operator/cli
  test: TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport
- name: purge_keeps_a_dead_partition
  file: operator/cli/quarantine_purge.go
  text: ' || listed.State == "dead"'
  replacement: ''
  package: operator/cli
  test: TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport
