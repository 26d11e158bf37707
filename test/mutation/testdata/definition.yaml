- name: lease_former_period_is_waited_out
  file: meta/leadership/member.go
  text: 'max(stored.Settings.Lease, stored.FormerLease)'
  replacement: 'stored.Settings.Lease'
  package: testing/incident
  test: TestIncident46ShorterLeaseWaitsOutTheLongerOne
- name: lease_former_period_outlasts_its_renewals
  file: meta/definition/editor.go
  text: ' && e.Now() >= planner.AddDrift(e.changedAt, *period)'
  replacement: ' && e.Now() >= planner.AddDrift(0, 0)'
  package: testing/incident
  test: TestIncident46ShorterLeaseWaitsOutTheLongerOne
- name: lease_is_the_stored_one
  file: meta/leadership/member.go
  text: 'max(stored.Settings.Lease, stored.FormerLease)'
  replacement: 'm.File.Settings.Lease'
  package: testing/incident
  test: TestIncident46LongerLeaseAppliesOnlyToLaterRenewals
- name: node_id_follows_the_name
  file: meta/registration/registrar.go
  text: 'request.Address.Node = node'
  replacement: ''
  package: testing/incident
  test: TestIncident47IdentityIsTheNameAndNotTheOrder
- name: former_disk_resumes_its_generation
  file: meta/state/generations.go
  text: 'disks := n.listResumableDisks()'
  replacement: 'var disks []FormerDisk'
  package: testing/incident
  test: TestIncident48IntactDiskResumesItsGeneration
- name: former_disk_of_a_write_set_is_kept
  file: meta/state/generations.go
  text: ' && !s.isInAnyWriteSet(member)'
  replacement: ' && member.Generation > 0'
  package: testing/incident
  test: TestIncident48IntactDiskResumesItsGeneration
- name: generation_is_never_reused
  file: meta/state/generations.go
  text: 'max(n.Generation, n.HighestGeneration) + 1'
  replacement: 'n.Generation + 1'
  package: testing/incident
  test: TestIncident48IntactDiskResumesItsGeneration
- name: only_bootstrap_defines_the_cluster
  file: meta/leadership/member.go
  text: 'case len(m.State.Partitions) > 0:'
  replacement: "case true:\n\t\tm.State.Definition = NewDefinition(m.File, m.State, model.MinClusterVersion)\n\t\treturn m.LoadDefinition()\n\tcase false:"
  package: testing/incident
  test: TestIncident49OnlyBootstrapCreatesPartitions
- name: live_run_keeps_its_identity
  file: meta/registration/challenge.go
  text: 'return session.IsConnected()'
  replacement: 'return false'
  package: testing/incident
  test: TestIncident50RunThatRenewsItsLeaseKeepsTheIdentity
- name: live_run_keeps_its_identity_against_another_disk
  file: meta/registration/challenge.go
  text: 'takesEffect && session.MayBeAlive()'
  replacement: 'takesEffect && false'
  package: testing/incident
  test: TestIncident50RunThatRenewsItsLeaseKeepsTheIdentity
- name: refused_copy_loses_its_continuity
  file: node/registration.go
  text: 'n.writeIdentity(exit)'
  replacement: 'exit()'
  package: testing/incident
  test: TestIncident50RefusedCopyGivesUpItsContinuity
- name: decommission_leaves_enough_nodes
  file: meta/maintenance/decommission.go
  text: 'remainingCount < model.ReplicaCount'
  replacement: 'remainingCount < 0'
  package: testing/incident
  test: TestIncident52DecommissionLeavesEnoughNodesAndCanBeUndone
- name: decommission_counts_proposals
  file: meta/maintenance/decommission.go
  text: 'h.proposals.IsDecommissionProposed(session.GetNode())'
  replacement: 'h.State.GetNode(session.GetNode()).Decommissioned'
  package: testing/incident
  test: TestIncident52ConcurrentDecommissionsCountEachOther
- name: unknown_field_is_refused
  file: model/unknown_field.go
  text: '} else if !isZero {'
  replacement: '} else if !isZero && false {'
  package: meta
  test: TestIncident57CommandWithAnUnknownFieldIsRefused
- name: later_cluster_version_is_refused
  file: model/version.go
  text: ' || version > s.Max'
  replacement: ''
  package: meta
  test: TestIncident57MemberRefusesALaterClusterVersion
- name: refusal_needs_an_echoed_nonce
  file: meta/registration/heartbeat.go
  text: 'heartbeat.Nonce != 0 && heartbeat.Nonce == pending.nonce'
  replacement: 'true'
  package: testing/incident
  test: TestLateHeartbeatsOfADeadRunDoNotRefuseItsSuccessor
- name: new_leader_waits_for_the_running_node
  file: meta/registration/challenge.go
  text: ' || session.IsPresumed() && !request.FollowsStop && r.Now()-r.StartedAt < leadership.SettleTimeout'
  replacement: ''
  package: testing/incident
  test: TestIncident50CopyLosesToTheRunningNodeUnderANewLeader
- name: leader_settles_after_the_restarted_nodes
  file: meta/leader.go
  text: ' && l.registrar.RegisterRestartedNodes()'
  replacement: ''
  package: testing/incident
  test: TestNewLeaderRegistersRestartedNodesWithoutARepeatedRequest
- name: disk_of_another_bootstrap_is_refused
  file: meta/registration/registrar.go
  text: 'origin == r.GetDefinition().Origin'
  replacement: 'true'
  package: testing/incident
  test: TestIncident49DiskOfAnotherBootstrapIsRefused
- name: copy_is_removed_once_that_is_stored
  file: meta/reconfiguration/retirement.go
  text: 'e.removedNodes[next.Partition] = append(e.removedNodes[next.Partition], node)'
  replacement: "e.removedNodes[next.Partition] = append(e.removedNodes[next.Partition], node)\n\te.FinishCopyRemovals(next)"
  package: testing/incident
  test: TestServerThatReturnsWhileItsCopyIsBeingRemovedLearnsOfItsSuccessor
- name: forced_rebuild_compares_node_ids
  file: meta/reconstruction/forced_records.go
  text: 'hasSameNodeIDs(definition, held.Definition)'
  replacement: 'true'
  package: meta/reconstruction
  test: TestForcedRebuildIgnoresRecordsWithOtherNodeIDs
