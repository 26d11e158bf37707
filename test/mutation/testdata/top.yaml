- name: top_hides_keys_from_a_reader
  file: server/node_top.go
  text: 'credentials.GetPeerIdentity(httpRequest.TLS).Role == credentials.RoleOperator'
  replacement: 'credentials.GetPeerIdentity(httpRequest.TLS).Role != ""'
  package: server
  test: TestTopFindsTheHotKeyAndHidesItFromAReader
