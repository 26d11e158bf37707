- name: unregistered_run_appends_nothing
  file: node/stop.go
  text: 'state.current.Registered && '
  replacement: ''
  package: testing/incident
  test: TestCleanStopDoesNotRestoreAShortLog
- name: mark_of_another_run_is_kept
  file: server/mark.go
  text: 'displaced != 0 && '
  replacement: 'false && '
  package: server
  test: TestMarkOfEveryRunOutlastsLaterRuns
- name: known_end_is_never_lowered
  file: node/identity.go
  text: 'max(endLSN, stored.ShortLSN)'
  replacement: 'endLSN'
  package: testing/incident
  test: TestSecondShortStartDoesNotLowerTheKnownEnd
- name: log_needs_the_logged_run
  file: node/disk_state.go
  text: 'f.lacksLoggedRun() && '
  replacement: 'false && '
  package: testing/incident
  test: TestLongerLogWithoutTheLastRunIsRefused
- name: older_marker_excuses_no_file
  file: node/disk_state.go
  text: 'scan.ReplaceExpectation(f.expected)'
  replacement: ''
  package: testing/incident
  test: TestMarkerOfAnOlderIdentityExcusesNoMissingSegment
- name: short_log_has_no_generation
  file: node/identity.go
  text: 'identity.Generation = 0 //'
  replacement: '//'
  package: testing/incident
  test: TestShortLogIsUnheardInARebuildAfterAnyRestart
