- name: window_uses_the_granted_timeout
  file: meta/liveness/isolation.go
  text: 'contact <= expired.grantedUntil'
  replacement: 'false'
  package: testing/incident
  test: TestShorterIsolationTimeoutDoesNotEndTheTimeWindowEarlier
- name: window_ignores_void_entries
  file: meta/recovery/survivor.go
  text: '!s.isLastSpanClipped || '
  replacement: 'true || '
  package: meta/recovery
  test: TestTimeWindowDoesNotStartAtAVoidEntry
- name: limit_of_a_backup_is_no_bound
  file: meta/state/node_record_limit.go
  text: '+= UnknownDecreeLead'
  replacement: '+= 0'
  package: testing/incident
  test: TestReportFromABackupsRecordCoversDecreesAboveItsLimit
