# Guards of the bootstrap and of the rebuild's scheduler.
- name: bootstrap_needs_every_node
  file: meta/bootstrap/bootstrapper.go
  text: 'silent := s.listSilent(file); len(silent) > 0'
  replacement: 'silent := s.listSilent(file); false'
  package: testing/incident
  test: TestIncident60BootstrapStoresNothingWithoutEveryNode
- name: node_with_data_refuses_a_bootstrap
  file: meta/bootstrap/bootstrapper.go
  text: 'contents != ""'
  replacement: 'false'
  package: testing/incident
  test: TestIncident61NodeWithAnyDataRefusesABootstrap
- name: tables_without_a_log_are_data
  file: node/contents.go
  text: 'size > 0'
  replacement: 'false'
  package: testing/incident
  test: TestIncident61NodeWithAnyDataRefusesABootstrap
- name: export_reads_unlisted_tables
  file: node/export.go
  text: '!hasLogLoss && hasWholeHistory(n.byPartition[key.Partition])'
  replacement: 'true'
  package: testing/incident
  test: TestIncident61ExportGivesWhatTheTablesHold
- name: partial_copy_is_reported_for_the_epoch
  file: meta/reconfiguration/retirement.go
  text: ' && partial.Epoch == next.Epoch-1'
  replacement: ''
  package: testing/incident
  test: TestIncident53OutdatedReportOfAnEmptyCopyProvesNothing
- name: partial_copy_with_files_is_verified
  file: meta/reconfiguration/retirement.go
  text: 'areReported && len(files) == 0'
  replacement: 'areReported'
  package: testing/incident
  test: TestIncident53CancelledCopyIsVerifiedForItsOwnFiles
- name: copy_with_entries_is_not_partial
  file: node/copy_report.go
  text: 'if r.GetLastDecree() > 0 {'
  replacement: 'if !r.GetManifest().IsEmpty() {'
  package: testing/incident
  test: TestIncident53FormerCopyStaysUntilTheMembersHaveVerified
- name: target_keeps_room_for_live_writes
  file: meta/rereplication/targets.go
  text: 'return size <= computeSpareBytes('
  replacement: 'return size <= n.FreeBytes-n.IncomingBytes-n.StoredBytes/refillGrowthDivisor || size <= computeSpareBytes('
  package: testing/incident
  test: TestIncident68RebuildLeavesTheSpaceThatLiveWritesNeed
- name: target_keeps_more_than_its_reserve
  file: meta/rereplication/targets.go
  text: 'computeSpareBytes(n.FreeBytes-n.IncomingBytes, n.StoredBytes-n.ReclaimableBytes, max(n.largestSize, size))'
  replacement: 'n.FreeBytes-n.IncomingBytes-n.StoredBytes/refillGrowthDivisor'
  package: meta/rereplication
  test: TestDenseTargetKeepsMoreThanItsReserve
- name: dense_target_keeps_its_reserve
  file: meta/rereplication/spare_space.go
  text: 'minHeadroomDivisor = 6'
  replacement: 'minHeadroomDivisor = 10'
  package: meta/rereplication
  test: TestDenseTargetKeepsMoreThanItsReserve
- name: copy_is_judged_by_its_progress
  file: meta/rereplication/progress.go
  text: 'progress.isRunning() && s.leader.Now() >= progress.getStallTime()'
  replacement: 'false'
  package: testing/incident
  test: TestIncident70StalledCopyIsOvertaken
- name: share_precedes_the_rack_rule
  file: meta/rereplication/targets.go
  text: 'toInteger(node.CopyCount >= node.maxCopyCount)'
  replacement: '0'
  package: testing/incident
  test: TestIncident73LastNodeOfARackGetsAboutItsShare
- name: catch_up_waits_for_disk_space
  file: storage/engine/space.go
  text: 'size == 0 || size+reserved'
  replacement: 'size >= 0 || size+reserved'
  package: testing/incident
  test: TestIncident68ReturningCopiesCatchUpWithinTheirDisk
- name: short_evidence_is_repeated
  file: node/heartbeat.go
  text: 'item.Ballot != 0 && r.HasEntriesInFlight()'
  replacement: 'false'
  package: testing/incident
  test: TestEvidenceOfAStalledDiskIsRepeatedOnceItHasSynced
- name: unlisted_copy_is_deleted
  file: meta/rereplication/reports.go
  text: 's.noteUnlistedCopies(known, report.Held.Partitions)'
  replacement: ''
  package: testing/incident
  test: TestDecommissionedNodeDeletesItsTables
- name: unlisted_copy_awaits_verification
  file: meta/rereplication/unlisted.go
  text: 'next.Copies = append(next.Copies, model.Copy{Node: node})'
  replacement: 'next.Copies = append(next.Copies, model.Copy{Node: node}); s.state.AssignRole(next, next.FindCopy(node), model.RoleRetired)'
  package: testing/incident
  test: TestIncident53ReturningDecommissionedCopySuppliesABlockBeforeItsDeletion
- name: large_copy_awaits_admission
  file: meta/rereplication/plan.go
  text: 'state.getMaxSize(next) > maxUnadmittedSize'
  replacement: 'state.getMaxSize(next) == math.MaxInt64'
  package: testing/incident
  test: TestAdmissionFollowsTheBytesThatACopyLacks
