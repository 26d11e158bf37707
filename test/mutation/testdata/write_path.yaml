- name: full_disk_defers_the_catalog
  file: storage/wal/open.go
  text: 'err = l.deferUpgrade()'
  replacement: '_ = err'
  package: storage/wal
  test: TestIncident67LogWithoutACatalogOpensOnAFullDisk
- name: full_disk_keeps_the_stored_definition
  file: node/identity.go
  text: 'vfs.IsFull(err) && identity.Definition != storedDefinition'
  replacement: 'false'
  package: node
  test: TestIncident67IdentityIsStoredOnAFullDiskThatLacksSpaceForTheDefinition
- name: released_value_is_not_sent
  file: network/router/unavailable.go
  text: 'cmp.Or(call.stopCause, errNoReplica)'
  replacement: 'cmp.Or(call.stopCause)'
  package: network/router
  test: TestIncident78WriteThatHasReleasedItsValueIsNotAttemptedAgain
- name: dead_partition_releases_resp_memory
  file: network/resp/key_order.go
  text: ', Observer: q}'
  replacement: '}'
  package: network/resp
  test: TestIncident78WritesToADeadPartitionHoldNoMemoryOfOtherConnections
