- name: reserve_covers_a_delayed_merge
  file: node/reserve.go
  text: 'max(mergeReserve, n.getBacklogReserve(mergeReserve))'
  replacement: 'mergeReserve'
  package: testing/incident
  test: TestDelayedMergeKeepsItsSpace
- name: values_wait_for_an_outrun_merge
  file: node/checkpoint/backlog.go
  text: '!s.env.Tables.HasSpaceForGrowth(growth, state.size)'
  replacement: 'false'
  package: testing/incident
  test: TestValuesWaitForAMergeThatWouldLoseItsSpace
- name: values_wait_for_the_space_of_the_backups
  file: node/replica/follower.go
  text: 'ack.FreeBytes, ack.Declined = r.env.FreeBytes,'
  replacement: 'ack.FreeBytes, ack.Declined = 0,'
  package: testing/incident
  test: TestValuesWaitForAMergeThatWouldLoseTheSpaceOfTheBackups
- name: merge_omits_the_runs_that_do_not_fit
  file: storage/table/full_merge.go
  text: 'if len(runs) < 3 {'
  replacement: 'if true {'
  package: testing/incident
  test: TestDeletesOnDisksWithoutRoomForTheNewerRuns
- name: removed_collections_are_flushed
  file: node/checkpoint/removed_collections.go
  text: 'removedSize += owners[key].Size'
  replacement: 'removedSize += 0 * owners[key].Size'
  package: testing/incident
  test: TestRemovedCollectionFreesItsSpaceInAQuietPartition
- name: values_leave_room_in_the_manifest
  file: node/replica/evaluation.go
  text: 'GetTableListSize() > maxTableListSize'
  replacement: 'GetTableListSize() > 2*maxTableListSize'
  package: node/replica
  test: TestValuesLeaveRoomInTheManifestForDeletes
- name: large_client_message_has_limited_elements
  file: wire/message.go
  text: 'len(data) > maxUnlimitedSize &&'
  replacement: 'false &&'
  package: wire
  test: TestOnlyBatchesAndPollsOfAClientMayBeLarge
