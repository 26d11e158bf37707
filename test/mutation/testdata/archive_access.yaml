- name: directory_store_is_read_by_several_nodes
  file: meta/archiveread/coordinator.go
  text: 'read.isDirectory = c.GetDefinition().HasDirectoryStore() || c.hasMismatch()'
  replacement: 'read.isDirectory = false'
  package: testing/incident
  test: TestEmptyMountPointDoesNotHideTheArchive
- name: block_approval_needs_the_servers_archive_access
  file: meta/archiveread/readers.go
  text: 'read.isServerBehind() || '
  replacement: ''
  package: testing/incident
  test: TestApprovalIsRefusedWhileOnlyThePrimaryCannotReadTheArchive
- name: archive_slow_store_extends_the_salvage
  file: node/salvage/archive.go
  text: 's.deadline = min(now+ArchiveTimeout, limit)'
  replacement: '_ = limit'
  package: testing/incident
  test: TestApprovalDuringASalvageFromASlowStore
- name: archive_failure_ends_the_approval
  file: node/approval/archive_check.go
  text: 'a.replica.GetRecord().AwaitsArchive && a.env'
  replacement: 'false && a.env'
  package: testing/incident
  test: TestPrimaryLosesTheStoreAfterAnApproval
- name: archive_salvage_failure_is_noted
  file: node/approval/archive_check.go
  text: 'a.check.hasFailed = true'
  replacement: ''
  package: testing/incident
  test: TestPrimaryLosesTheStoreAfterAnApproval
- name: archive_table_is_awaited
  file: node/approval/archive_check.go
  text: '(check.hasFailed || !check.isRepairDone)'
  replacement: 'check.hasFailed'
  package: testing/incident
  test: TestApprovalEndsIfTheArchivedTableCannotBeRead
- name: archive_table_failure_is_noted
  file: storage/transfer/archive_repair.go
  text: "repair.onAnswer()\n\t\trepair.err = cmp.Or(repair.err, err)"
  replacement: 'repair.onAnswer()'
  package: testing/incident
  test: TestApprovalEndsIfTheArchivedTableCannotBeRead
- name: archive_empty_directory_is_reported
  file: meta/diagnosis/archive_waiver.go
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
- name: archive_is_probed_beside_a_hung_server
  file: meta/archiveread/server_access.go
  text: 'isOvertaken && overtaken == server'
  replacement: 'false && isOvertaken && overtaken == server'
  package: testing/incident
  test: TestApprovalIsRefusedWhileOnlyThePrimarysStoreHangs
- name: archive_position_of_the_server_is_compared
  file: meta/archiveread/server_access.go
  text: 'r.access.evidence.Committed.Decree < getArchivedDecree(&r.result)'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalIsRefusedWhileThePrimaryHasAnOutdatedDirectory
- name: archive_start_of_the_server_is_compared
  file: meta/archiveread/server_access.go
  text: 'a.lacksOlderHistory = true'
  replacement: '_ = a'
  package: testing/incident
  test: TestApprovalIsRefusedWhileThePrimarysDirectoryLacksOlderHistory
- name: archive_comparison_is_awaited
  file: meta/diagnosis/archive.go
  text: 's.GetDefinition().HasDirectoryStore() && (answer'
  replacement: 'false && (answer'
  package: testing/incident
  test: TestApprovalAwaitsTheComparisonOfDirectories
- name: archive_server_is_asked_again
  file: meta/archiveread/readers.go
  text: 'read.isServerBehind() && '
  replacement: 'false && '
  package: testing/incident
  test: TestAdvancingDirectoryRefusesNoApproval
- name: archive_partial_read_is_reported
  file: meta/archiveread/readers.go
  text: 'read.nodeError != ""'
  replacement: 'false'
  package: testing/incident
  test: TestOutdatedDirectoryDoesNotHideAnUnreadableArchive
- name: archive_source_error_is_reported
  file: node/archive_donor.go
  text: 'err = secondErr'
  replacement: '_ = secondErr'
  package: testing/incident
  test: TestReportWarnsOfAnUnreadableRestoreSource
- name: approval_repeats_a_salvage_that_was_not_installed
  file: node/approval/archive_check.go
  text: 'case check.mustRepeat:'
  replacement: 'case false:'
  package: testing/incident
  test: TestApprovalDeletesNothingAfterAFailedFlushOfSalvagedTables
- name: empty_directory_needs_a_waiver
  file: meta/lossapproval/approver.go
  text: 'case a.surveyor.LacksDirectoryWaiver(&findings[0], token):'
  replacement: 'case false:'
  package: testing/incident
  test: TestReportWithoutAWarningIsRefusedOnceNoNodeFindsTheDirectory
