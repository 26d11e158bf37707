- name: quorum_rises_only_with_every_node
  file: meta/commit/roster.go
  text: 'if slices.ContainsFunc(next.Nodes,'
  replacement: 'if false && slices.ContainsFunc(next.Nodes,'
  package: testing/incident
  test: TestProofOmitsNoForcedRebuildOfNodesThatMissedAHigherQuorum
- name: quorum_rise_awaits_the_applied_definition
  file: meta/commit/roster.go
  text: 'session.GetAppliedIndex() < p.State.Definition.Revision.Index'
  replacement: 'false'
  package: testing/incident
  test: TestQuorumRisesOnlyOnceEveryDiskHasTheDefinition
- name: quorum_rise_awaits_the_synced_definition
  file: meta/commit/roster.go
  text: 'session.GetStats().HasUnsyncedDefinition'
  replacement: 'false'
  package: testing/incident
  test: TestQuorumRisesOnlyOnceEveryDiskHasTheDefinition
- name: forced_rebuild_assumes_a_rack_cap
  file: meta/reconstruction/forced.go
  text: 'return state, addPossibleRackCap(state)'
  replacement: 'return state, nil'
  package: meta/reconstruction
  test: TestEveryProofHearsTwoHoldersOfAForcedRebuild
