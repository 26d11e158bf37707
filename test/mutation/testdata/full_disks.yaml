- name: full_cluster_keeps_its_reserve
  file: node/reserve.go
  text: 'state.freeBytes < required'
  replacement: 'required < 0'
  package: testing/incident
  test: TestDeletesFreeAFullCluster
- name: one_full_disk_refuses_no_value
  file: meta/liveness/full_nodes.go
  text: 'case t.hasPeerThatUsesReserve(session):'
  replacement: 'case session != nil:'
  package: testing/incident
  test: TestOneFullDiskRefusesNoValue
- name: output_yields_to_a_lower_id
  file: node/checkpoint/full_disk.go
  text: 'member.Node < s.env.Node'
  replacement: 'member.Node != s.env.Node'
  package: node/replica
  test: TestPrimaryGivesUpAnOutputThatMayBlockAnotherMerge
- name: write_set_of_two_keeps_the_reserve
  file: node/checkpoint/full_disk.go
  text: 'record.NeedsAllMembers() && slices'
  replacement: 'false && slices'
  package: testing/incident
  test: TestOneFullDiskInAWriteSetOfTwoStillAcceptsDeletes
- name: write_set_of_three_leaves_the_reserve
  file: meta/planner/serving.go
  text: ' p.planReserve(record),'
  replacement: ''
  package: testing/incident
  test: TestWriteSetOfThreeLeavesTheReserveToAWriteSetOfTwo
- name: expiry_needs_the_space_of_a_backup
  file: storage/engine/space.go
  text: 'e.fitsMerge(addedSize, otherFreeSize)'
  replacement: 'e.HasSpaceForMerge(addedSize)'
  package: testing/incident
  test: TestExpireWaitsForTheSpaceOfABackup
- name: third_copy_leaves_the_reserve
  file: meta/rereplication/targets.go
  text: 'n.logLimits.leavesReserve(n.FreeBytes-n.IncomingBytes-size, n.StoredBytes+size, n.CopyCount+1)'
  replacement: 'size >= 0'
  package: testing/incident
  test: TestThirdCopiesLeaveTheReserveOfTheirTargets
- name: stop_check_needs_disk_space
  file: meta/maintenance/stop_check.go
  text: ' && len(full) == 0'
  replacement: ''
  package: testing/incident
  test: TestStopCheckNeedsSpaceOnBothRemainingDisks
- name: stop_check_needs_no_contradiction
  file: meta/maintenance/stop_check.go
  text: ' && !isStopped {'
  replacement: ' {'
  package: testing/incident
  test: TestStopCheckRefusesForAContradictedPartition
- name: stop_check_counts_only_working_holders
  file: meta/commit/roster.go
  text: '&& !isWorking {'
  replacement: '&& !isWorking && !session.IsLive() {'
  package: testing/incident
  test: TestStopCheckCountsOnlyWorkingNodesTowardTheConfirmationQuorum
