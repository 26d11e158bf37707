- name: stale_disk_claims_no_address
  file: meta/consensus/relocation.go
  text: 'if err == nil && m.isRecordable(answer.peerStatus) ||'
  replacement: 'if err == nil ||'
  package: meta/consensus
  test: TestMajorityMovesWhileItsImagesAnswerAtTheStoredAddresses
- name: no_member_stops_beside_a_second_voter
  file: meta/maintenance/stop_check.go
  text: ' && !slices.ContainsFunc(h.File.ListVoters(), isBeingReplaced)'
  replacement: ''
  package: testing/incident
  test: TestNoMemberMayStopWhileADiskSucceedsAnother
