- name: directory_store_is_read_by_several_nodes
  file: meta/archive_evidence.go
  text: 'read.isDirectory = l.hasDirectoryStore()'
  replacement: 'read.isDirectory = false'
  package: testing/incident
  test: TestEmptyMountPointDoesNotHideTheArchive
- name: block_approval_needs_the_servers_archive_access
  file: meta/archive_evidence.go
  text: 'read.serverLacksEvidence && '
  replacement: 'false && '
  package: testing/incident
  test: TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive
- name: archive_slow_store_extends_the_salvage
  file: node/replica/approval_archive.go
  text: 'state.deadline = min(now+archiveTimeout, limit)'
  replacement: '_ = limit'
  package: testing/incident
  test: TestApprovalDuringASalvageFromASlowStore
- name: archive_failure_ends_the_approval
  file: node/replica/approval_archive.go
  text: 'r.record.AwaitsArchive && '
  replacement: 'false && '
  package: testing/incident
  test: TestPrimaryLosesTheStoreAfterAnApproval
- name: archive_salvage_failure_is_noted
  file: node/replica/approval_archive.go
  text: 'state.check.hasFailed = true'
  replacement: '_ = state'
  package: testing/incident
  test: TestPrimaryLosesTheStoreAfterAnApproval
- name: archive_table_is_awaited
  file: node/replica/approval_archive.go
  text: '(check.hasFailed || !check.isRepairDone)'
  replacement: 'check.hasFailed'
  package: testing/incident
  test: TestApprovalEndsIfTheArchivedTableCannotBeRead
- name: archive_table_failure_is_noted
  file: storage/transfer/archive_repair.go
  text: 'if !read.isOptional {'
  replacement: 'if false {'
  package: testing/incident
  test: TestApprovalEndsIfTheArchivedTableCannotBeRead
- name: archive_empty_directory_is_reported
  file: meta/archive_evidence.go
  text: '!answer.IsDamaged && '
  replacement: 'false && '
  package: testing/incident
  test: TestReportWarnsOfADirectoryThatNoLiveNodeHasMounted
- name: archive_table_is_read_before_a_deletion
  file: storage/transfer/archive_repair.go
  text: 'len(reply.Extents) == 0 ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestApprovalDuringASalvageFromASlowStore
