- name: revocation_closes_open_connections
  file: network/credentials/open_connections.go
  text: 'go closeIfRefused()'
  replacement: ''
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
- name: limited_password_has_another_digest
  file: network/credentials/password.go
  text: 'return sha512.Sum512_256(password)'
  replacement: '_ = sha512.Size'
  package: network/credentials
  test: TestProgramWithoutLimitsRefusesLimitedCredentials
- name: certificate_limits_are_enforced
  file: server/node_links.go
  text: 'limits == nil || s.applyLimits(id, batch)'
  replacement: 'true'
  package: server
  test: TestLimitedCertificateReachesOnlyItsKeys
- name: scan_resumes_at_a_permitted_key
  file: network/credentials/limits.go
  text: 'page.Value, page.Found = l.SeekKey(page.Value)'
  replacement: ''
  package: server
  test: TestScanPageResumesAtNoForeignKey
- name: password_limits_are_enforced
  file: network/resp/authentication.go
  text: 'c.limits = credentials.GetPasswordLimits(arguments[len(arguments)-1])'
  replacement: ''
  package: server
  test: TestLimitedPasswordReachesOnlyItsKeys
- name: limits_cover_every_key_of_a_transaction
  file: server/limited_client.go
  text: 'for _, key := range keys {'
  replacement: 'for _, key := range keys[:min(len(keys), 1)] {'
  package: server
  test: TestLimitsCoverEveryKeyOfATransaction
- name: expired_node_is_no_fit_primary
  file: meta/planner/serving_handoff.go
  text: '!p.HasExpiredCertificate(node) ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestNodeWithAnExpiredCertificateLosesItsPrimaries
- name: successor_of_an_expired_node_needs_a_valid_backup
  file: meta/planner/serving_handoff.go
  text: 'p.countConnectableCopies(record) < 2'
  replacement: 'p.countConnectableCopies(record) < 1'
  package: testing/incident
  test: TestPrimaryWithAnExpiredCertificateStaysWithoutTwoValidOnes
