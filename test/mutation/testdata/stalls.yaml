- name: pause_is_no_leader_silence
  file: network/router/leaderless.go
  text: 'min(now.Sub(s.leaderSeenAt), s.watchedAt.Add(maxWatchGap).Sub(s.leaderSeenAt))'
  replacement: 'now.Sub(s.leaderSeenAt)'
  package: network/router
  test: TestPauseOfTheProcessIsNoSignOfAMissingLeader
- name: pause_delays_the_leader_silence
  file: network/router/leaderless.go
  text: 's.leaderSeenAt, s.watchedAt = now.Add(-silence), now'
  replacement: 's.watchedAt = now'
  package: network/router
  test: TestPauseOfTheProcessIsNoSignOfAMissingLeader
- name: stalled_read_extends_the_read_ahead
  file: network/resp/read_ahead.go
  text: '!hasBacklog || '
  replacement: '!hasBacklog || true || '
  package: network/resp
  test: TestReadAheadProvesNothingWhileAStalledReadKeepsItOut
- name: scan_has_the_request_timeout
  file: network/router/scan.go
  text: ', Timeout: options.Timeout'
  replacement: ''
  package: network/resp
  test: TestScanOutlastsAFailoverUnderALongLease
