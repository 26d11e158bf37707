- name: revocation_closes_open_connections
  file: network/credentials/policy.go
  text: 'err != nil && !isExempt'
  replacement: 'isExempt'
  package: server
  test: TestRevocationEndsOpenConnections
- name: revoked_password_ends_connection
  file: network/resp/authentication.go
  text: 'c.passwordPolicy.AcceptsDigest(c.passwordDigest)'
  replacement: 'true'
  package: server
  test: TestRevocationEndsOpenConnections
- name: revoked_certificate_gets_no_http
  file: server/access.go
  text: 'request.TLS != nil'
  replacement: 'false'
  package: server
  test: TestRevocationEndsOpenConnections
- name: stored_revocations_apply
  file: server/credential_keeper.go
  text: 'process.Credential.AddRevocations(revocations...)'
  replacement: 'process.Credential.AddRevocations()'
  package: server
  test: TestStoredRevocationsApplyFromTheStart
- name: retired_authority_is_refused
  file: network/credentials/policy.go
  text: '!slices.ContainsFunc(chains, isTrusted)'
  replacement: 'isTrusted == nil'
  package: network/credentials
  test: TestRotationKeepsRevocationsAndExpiries
- name: reload_keeps_the_identity
  file: network/credentials/reload.go
  text: 'identity != c.Identity'
  replacement: 'false'
  package: network/credentials
  test: TestReloadKeepsTheWorkingFilesAfterAMistake
- name: reload_refuses_an_emptied_password_file
  file: network/credentials/reload.go
  text: 'len(next.passwordDigests) == 0 &&'
  replacement: 'false &&'
  package: network/credentials
  test: TestReloadRefusesTruncatedFilesThatParse
