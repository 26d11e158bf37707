- name: member_distrusts_one_node
  file: network/credentials/relay.go
  text: 'isTrusted := c.Role == RoleNode && sender.Role == RoleMeta'
  replacement: 'isTrusted := true'
  package: network/credentials
  test: TestKeyOfOneServerRevokesNothing
- name: revocation_needs_an_operators_signature
  file: network/credentials/relay.go
  text: 'getIdentity(author).Role != RoleOperator ||'
  replacement: ''
  package: network/credentials
  test: TestKeyOfOneServerRevokesNothing
- name: revocation_of_a_revoked_author_does_not_spread
  file: network/credentials/relay.go
  text: '|| next.isAuthoredAfterRevocation(revocation, relayed):'
  replacement: ':'
  package: network/credentials
  test: TestRevokedOperatorAffectsNoProcessThatKnewOfIt
- name: lone_node_takes_no_revocation
  file: server/admin_credentials.go
  text: '!m.credential.HasMetPeer()'
  replacement: 'false'
  package: server
  test: TestNodeThatHasMetNoMemberRefusesARevocation
- name: unreadable_revocations_admit_no_client
  file: server/credential_keeper.go
  text: 'process.Credential.NoteLostRevocations()'
  replacement: ''
  package: server
  test: TestUnreadableRevocationsAdmitNoClient
- name: command_fetches_revocations
  file: network/discovery/revocations.go
  text: 'd.credential.ApplyRelayedRevocations(sender, revocations)'
  replacement: 'd.credential.ApplyRelayedRevocations(sender, nil)'
  package: network/discovery
  test: TestRevokedMemberCannotHideItsRevocation
- name: retirement_closes_connections_of_processes
  file: network/credentials/open_connections.go
  text: 'time.AfterFunc(RetirementDelay, closeIfRefused)'
  replacement: ''
  package: network/credentials
  test: TestOnlyReauthenticatedConnectionsOutlastARetirement
- name: reauthentication_names_the_connection
  file: network/credentials/open_connections.go
  text: 'slices.Contains(bindings, open.binding) &&'
  replacement: 'slices.Contains(bindings, bindings[0]) &&'
  package: network/credentials
  test: TestOnlyReauthenticatedConnectionsOutlastARetirement
