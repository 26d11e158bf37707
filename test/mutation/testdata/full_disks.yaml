- name: full_cluster_keeps_its_reserve
  file: node/reserve.go
  text: 'state.freeBytes < required'
  replacement: 'required < 0'
  package: testing/incident
  test: TestDeletesFreeAFullCluster
- name: one_full_disk_refuses_no_value
  file: meta/liveness/full_nodes.go
  text: ' && t.hasPeerThatUsesReserve(session)'
  replacement: ''
  package: testing/incident
  test: TestOneFullDiskRefusesNoValue
- name: output_yields_to_a_lower_id
  file: node/checkpoint/full_disk.go
  text: 'member.Node < s.env.Node'
  replacement: 'member.Node != s.env.Node'
  package: node/replica
  test: TestPrimaryGivesUpAnOutputThatMayBlockAnotherMerge
