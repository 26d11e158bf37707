- name: i1_impaired_replica_is_the_second_member
  file: meta/planner/5_open.go
  text: 'writable[:2+len(optional)]'
  replacement: 'slices.DeleteFunc(writable[:2+len(optional)], func(holder *model.Copy) bool { return p.IsImpaired(holder.Node) })'
  package: meta
  test: TestWriteSetOpensWithTwoMembersDespiteTwoImpairedReplicas
- name: i1_eviction_keeps_two_members
  file: meta/planner/serving_handoff.go
  text: 'impaired == nil || !hasSuccessor'
  replacement: 'impaired == nil'
  package: testing/incident
  test: TestImpairedNodeIsTheSecondCopyIfThereIsNoOther
- name: unreachable_nodes_are_a_minority
  file: meta/detector/silence.go
  text: '2*(d.countNodes(d.isReachable)-len(cover)) <= d.countNodes(d.isSteady)'
  replacement: 'false'
  package: meta/detector
  test: TestBlamedNodes
- name: overload_blames_no_node
  file: meta/detector/delay.go
  text: 'sustained > noiseFactor*d.window.noise'
  replacement: 'sustained > 0'
  package: meta/detector
  test: TestQueuesThatMoveBetweenNodesBlameNobody
- name: saturated_node_is_not_blamed
  file: meta/detector/delay.go
  text: '&& d.isSaturated(delays)'
  replacement: '&& false'
  package: meta/detector
  test: TestBlamedNodes
- name: deposed_leader_declares_no_node_down
  file: meta/liveness/tracker.go
  text: 'case !t.hasLedDuringSilence(session):'
  replacement: 'case false:'
  package: testing/incident
  test: TestSameDecisionWhileDeposedLeaderRuns
