- name: handover_follows_isolation
  file: network/router/isolation.go
  text: '2*unreachableCount > servingCount'
  replacement: 'unreachableCount > servingCount'
  package: network/resp
  test: TestIsolatedNodeGivesUpItsSlots
- name: handover_needs_unreachable_majority
  file: network/router/isolation.go
  text: '2*unreachableCount > servingCount'
  replacement: '2*unreachableCount >= servingCount'
  package: network/resp
  test: TestIsolatedNodeGivesUpItsSlots
- name: handover_follows_cut_from_servers
  file: network/resp/cluster.go
  text: 'node.FailureDuration >= s.getRequestTimeout()'
  replacement: 'false'
  package: network/resp
  test: TestNodeThatIsCutFromAllServersDoesNotAdvertiseItself
- name: follower_takes_leader_own_index
  file: meta/routing/addresses.go
  text: 'p.NoteOwnIndex(index)'
  replacement: ''
  package: meta
  test: TestFollowerHandsOutOnlyTheAddressesThatItsLeaderConfirms
