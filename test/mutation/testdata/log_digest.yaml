- name: digest_is_compared_in_the_handshake
  file: meta/consensus/fork.go
  text: 'm.log.contradictsDigest(status.CommittedDigest)'
  replacement: 'false'
  package: meta/consensus
  test: TestEqualLastEntriesWithoutStampsHideNoFork
- name: digest_is_compared_in_each_append
  file: meta/consensus/fork.go
  text: ' || m.log.contradictsDigest(getAttachedDigest(request))'
  replacement: ''
  package: meta/consensus
  test: TestAppendFindsAForkBeforeItsPreviousEntry
- name: digest_needs_an_equal_term
  file: meta/consensus/log_digest.go
  text: ' || s.entries[end.Index-first].Term != end.Term'
  replacement: ''
  package: meta/consensus
  test: TestDigestComparesTheEntriesThatBothLogsHold
- name: last_command_is_compared_with_the_snapshot
  file: meta/consensus/command_stamps.go
  text: 'return stamps.lacksCommand(other)'
  replacement: 'return false'
  package: meta/consensus
  test: TestSnapshotHidesNoFork
