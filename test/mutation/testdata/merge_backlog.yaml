- name: reserve_covers_a_delayed_merge
  file: node/reserve.go
  text: 'max(mergeReserve, n.getBacklogReserve(mergeReserve))'
  replacement: 'mergeReserve'
  package: testing/incident
  test: TestDelayedMergeKeepsItsSpace
- name: values_wait_for_an_outrun_merge
  file: node/checkpoint/backlog.go
  text: '!s.env.Tables.HasSpaceForGrowth(state.growth+2*unflushedSize)'
  replacement: 'false'
  package: testing/incident
  test: TestValuesWaitForAMergeThatWouldLoseItsSpace
