- name: provisional_report_has_no_token
  file: meta/provisional.go
  text: 'described.Loss.Token = ""'
  replacement: ''
  package: testing/incident
  test: TestProvisionalDiagnosisPredictsTheLeadersAndHasNoToken
- name: sent_write_is_never_unavailable
  file: network/router/leaderless.go
  text: '!call.attempts.MayHaveEffect() && '
  replacement: ''
  package: network/router
  test: TestSentWriteIsNeverUnavailableWithoutALeader
- name: stalled_leader_without_a_quorum_resigns
  file: meta/consensus/resignation.go
  text: 'stall >= stallTimeout && !i.hasQuorumWith(i.isPeerLive)'
  replacement: 'false'
  package: meta/consensus
  test: TestLeaderThatIsDeposedDuringADiskStallEndsItsLeadership
