- name: member_at_a_new_address_needs_every_peer
  file: meta/consensus/join.go
  text: 'm.hasAddressChanged() && !m.hasEveryVoter(current)'
  replacement: 'false'
  package: meta/consensus
  test: TestCopyAtAnotherAddressDoesNotJoinWhileAPeerIsSilent
- name: member_keeps_a_refusal
  file: meta/consensus/join.go
  text: 'current.updateRefusingPeers(refusingPeers)'
  replacement: 'clear(refusingPeers); current.updateRefusingPeers(refusingPeers)'
  package: meta/consensus
  test: TestRefusedCopyDoesNotJoinWhenThePeerBecomesSilent
- name: member_stops_at_a_late_refusal
  file: meta/consensus/handshake.go
  text: 'if own.HasJoined {'
  replacement: 'if false {'
  package: meta/consensus
  test: TestCopyAtTheSameAddressStopsAtALateRefusal
