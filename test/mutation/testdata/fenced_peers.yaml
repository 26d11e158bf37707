- name: unfenced_peer_may_have_acknowledged
  file: meta/restore_fenced_peers.go
  text: 'return mayAcknowledge &&'
  replacement: 'return false && mayAcknowledge &&'
  package: testing/incident
  test: TestUnloggedCommitAfterAnApprovalIsReported
