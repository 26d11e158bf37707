- name: archive_is_read_by_every_node_before_a_waiver
  file: meta/archiveread/server_access.go
  text: 'return read.server != nil && c.partitions.HasLostBlocks('
  replacement: 'return false && c.partitions.HasLostBlocks('
  package: testing/incident
  test: TestApprovalIsRefusedWhileOneNodeReadsTheStore
- name: archive_probe_replaces_a_silent_reader
  file: meta/archiveread/server_access.go
  text: 'reply.Error == "" && read.acceptsSubstitute()'
  replacement: 'false'
  package: testing/incident
  test: TestHungStoreOfOneNodeDoesNotFailAnApproval
- name: dead_partition_asks_every_node_that_may_have_access
  file: meta/archiveread/readers.go
  text: 'return c.selectReaderWithAccess(read, isCandidate)'
  replacement: 'return 0, false'
  package: testing/incident
  test: TestDeadPartitionKeepsItsArchiveWhileOneNodeReadsTheStore
