# Guards against a metadata history that was rolled back or has branched.
- name: history_leadership_ends_with_its_last_command
  file: meta/state/leaderships.go
  text: 'Index: s.Applied.Index + 1, Stamp'
  replacement: 'Index: revision.Index, Stamp'
  package: meta/state
  test: TestLogLacksLostEntriesAtTheIndexesOfAnElection
- name: history_handshake_compares_commits
  file: meta/consensus/fork.go
  text: 'isComparable && (status.IsForked || m.hasOtherHistory(status))'
  replacement: 'isComparable && false'
  package: meta/consensus
  test: TestIntactMemberStopsARestoredMajority
- name: history_append_keeps_commits
  file: meta/consensus/inbound.go
  text: ' || i.replacesCommitted(request)'
  replacement: ''
  package: meta/consensus
  test: TestAppendNeverReplacesACommittedEntry
- name: history_runs_are_compared_before_members
  file: meta/consensus/handshake.go
  text: 'case state.lacksRun('
  replacement: 'case hasSameMembers && state.lacksRun('
  package: meta/consensus
  test: TestImageWithFewerFoundersIsStale
- name: history_runs_are_compared_across_configurations
  file: meta/consensus/handshake.go
  text: 'case state.lacksRun('
  replacement: 'case received.Configuration == nil && state.lacksRun('
  package: meta/consensus
  test: TestMembersFromBeforeTheGrowthAreStale
- name: history_clone_withholds_addresses
  file: meta/routing/addresses.go
  text: 'return !p.isOwnIndex(p.member.State.GetNode(address.Node).Index)'
  replacement: 'return false'
  package: meta
  test: TestCloneHandsOutNoAddressOfTheOriginal
- name: history_command_awaits_its_entry
  file: meta/operation/runner.go
  text: 'r.proposals.GetAppliedCount() >= requiredCount &&'
  replacement: 'requiredCount >= 0 &&'
  package: meta
  test: TestDecommissionWaitsForItsOwnEntry
- name: history_append_follows_the_name
  file: meta/consensus/log_store.go
  text: ' || info.Inode != s.inode'
  replacement: ''
  package: meta/consensus
  test: TestAppendFollowsTheNameOfTheLog
- name: history_commit_is_saved_before_it_is_applied
  file: meta/consensus/machine.go
  text: ' && a.passBarrier(leading, getPosition(entry))'
  replacement: ''
  package: meta/consensus
  test: TestCommitJustBeforeAPowerCutRevealsARestore
