- name: empty_list_ends_no_refusal
  file: network/credentials/relay.go
  text: ' && len(relayed) > 0'
  replacement: ''
  package: server
  test: TestProcessWithUnreadableRevocationsEndsNoRefusalOfAnother
- name: partial_revocations_are_not_sent
  file: network/credentials/revocation.go
  text: 'len(current.applied) > 0 && !current.lacksRevocations {'
  replacement: 'len(current.applied) > 0 {'
  package: server
  test: TestProcessWithUnreadableRevocationsEndsNoRefusalOfAnother
- name: partial_revocations_are_not_stored
  file: server/credential_keeper.go
  text: '!isComplete || '
  replacement: '!isComplete && false || '
  package: server
  test: TestProcessWithUnreadableRevocationsEndsNoRefusalOfAnother
