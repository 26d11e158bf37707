- name: dead_partition_lists_a_replaced_copy
  file: meta/planning/loop.go
  text: ' && !l.addCopiesOfDeadPartition(record)'
  replacement: ''
  package: testing/incident
  test: TestApprovalKeepsTheReplacedCopyOfADecommissionedNode
