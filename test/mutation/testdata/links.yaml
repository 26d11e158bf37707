- name: backlogged_link_limits_writes
  file: node/clients.go
  text: 'isWrite && !n.admitsToLinks(r, size)'
  replacement: 'false && !n.admitsToLinks(r, size)'
  package: testing/incident
  test: TestReopeningOnASlowLinkWithABacklog
- name: new_backup_asks_for_no_resend
  file: node/replica/follower.go
  text: 'r.refusedBallot < r.grantBallot'
  replacement: 'false'
  package: testing/incident
  test: TestNewBallotSendsItsEntriesOnceOverASlowLink
- name: answer_to_a_probe_repeats_no_entry
  file: node/replica/primary.go
  text: 'follower.isAwaited() && follower.isProbed'
  replacement: 'false'
  package: testing/incident
  test: TestNewBallotSendsItsEntriesOnceOverASlowLink
- name: gap_on_a_slow_link_is_resent_once
  file: node/replica/primary.go
  text: ' || r.env.IsLinkBehind(follower.grant.Node, follower.resentAt)'
  replacement: ''
  package: testing/incident
  test: TestLostPrepareOnASlowLinkCausesOneResend
- name: healing_split_blames_nobody
  file: meta/detector/silence.go
  text: 'd.now < d.splitHealsAt'
  replacement: 'false'
  package: meta/detector
  test: TestSplitWhoseLinksReturnOneByOneBlamesNobody
- name: values_of_a_client_are_counted
  file: wire/message.go
  text: 'len(data) > maxClientValueCount'
  replacement: 'false'
  package: wire
  test: TestClientCannotSendMillionsOfValues
- name: far_end_hands_off_its_primaries
  file: meta/planner/serving_handoff.go
  text: '!p.IsFarEnd(primary.Node) ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestNeitherEndOfABrokenLinkStaysAPrimary
- name: many_operations_cause_a_flush
  file: node/replica/primary.go
  text: 'r.machine.HasLongLog() &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestManySmallOperationsCauseAFlush
