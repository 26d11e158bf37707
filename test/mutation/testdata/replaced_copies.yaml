- name: dead_partition_lists_a_replaced_copy
  file: meta/planning/loop.go
  text: ' && !l.addCopiesOfDeadPartition(record)'
  replacement: ''
  package: testing/incident
  test: TestApprovalKeepsTheReplacedCopyOfADecommissionedNode
- name: holder_of_quarantined_tables_is_listed
  file: meta/diagnosis/quarantined_copies.go
  text: 's.scheduler.NoteUnlistedCopy(item.Partition, node)'
  replacement: ''
  package: testing/incident
  test: TestQuarantinedTableOfAFormerCopyRepairsALostBlock
