- name: stale_disk_claims_no_address
  file: meta/consensus/relocation.go
  text: 'if err == nil && m.isRecordable(answer.peerStatus) ||'
  replacement: 'if err == nil ||'
  package: meta/consensus
  test: TestMajorityMovesWhileItsImagesAnswerAtTheStoredAddresses
