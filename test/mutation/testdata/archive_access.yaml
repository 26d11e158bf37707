- name: directory_store_is_read_by_several_nodes
  file: meta/archive_evidence.go
  text: 'l.hasDirectoryStore()'
  replacement: 'false'
  package: testing/incident
  test: TestEmptyMountPointDoesNotHideTheArchive
- name: block_approval_needs_the_servers_archive_access
  file: meta/archive_evidence.go
  text: 'read.serverLacksEvidence && '
  replacement: 'false && '
  package: testing/incident
  test: TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive
