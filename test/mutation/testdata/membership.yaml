- name: member_answers_for_its_own_id
  file: meta/consensus/handshake.go
  text: '} else if result.serverID != id {'
  replacement: '} else if false {'
  package: meta/consensus
  test: TestFormerDiskDoesNotVoteForItsSuccessor
- name: lost_disk_becomes_a_new_server
  file: meta/consensus/join.go
  text: 'if founders.isStored() || !founders.hasServer(m.getServerID()) || current.countAnswers(hasStoredConfiguration) > 0 {'
  replacement: 'if !founders.hasServer(m.getServerID()) {'
  package: meta/consensus
  test: TestLostDiskNeverVotesUnderItsFormerID
- name: member_change_needs_a_quorum
  file: meta/consensus/membership.go
  text: 'return resulting.hasQuorum(isUsable)'
  replacement: 'return true'
  package: meta/consensus
  test: TestChangeThatWouldLoseTheQuorumIsRefused
- name: member_change_needs_a_fresh_answer
  file: meta/consensus/membership.go
  text: ' && g.getContact(id).HeardAt.After(startedAt)'
  replacement: ' && !startedAt.IsZero()'
  package: meta/consensus
  test: TestChangeThatWouldLoseTheQuorumIsRefused
- name: member_change_needs_permission
  file: meta/consensus/membership.go
  text: '} else if m.replaceAfter.Load() == 0 {'
  replacement: '} else if false {'
  package: meta/consensus
  test: TestMembersChangeOnlyIfTheStateMachinePermitsIt
- name: standby_is_in_no_quorum
  file: meta/consensus/configuration.go
  text: 'element.IsVoter && matches(element.ID)'
  replacement: 'matches(element.ID)'
  package: meta/consensus
  test: TestStandbyConfirmsNoLeadership
- name: standby_awaits_replace_after
  file: meta/consensus/change_plan.go
  text: '!health[element.ID].isDead'
  replacement: 'health[element.ID].isCurrent'
  package: meta/consensus
  test: TestStandbyReplacesOneDeadVoterAtATime
- name: snapshot_keeps_the_configuration
  file: meta/consensus/snapshot_store.go
  text: 'pending: encodeConfigurationPrefix(last)'
  replacement: 'pending: nil'
  package: meta/consensus
  test: TestEveryFounderCanBeReplaced
- name: vote_needs_no_known_promotion
  file: meta/consensus/election.go
  text: 'header.ID = []byte(i.getConfiguration().listVoters()[0].ID)'
  replacement: '_ = header'
  package: meta/consensus
  test: TestVoterElectsACandidateWhosePromotionItLacks
- name: sole_voter_below_its_floor
  file: meta/consensus/election.go
  text: ' && s.member.isBelowFloor()'
  replacement: ' && false'
  package: meta/consensus
  test: TestSoleVoterBelowItsFloorDoesNotVoteForItself
- name: cloned_member_ignores_stored_addresses
  file: meta/consensus/configuration.go
  text: 'peer.LocatedAt <= m.state.getSaved().RelocatedAt'
  replacement: 'peer.LocatedAt == 0'
  package: meta/consensus
  test: TestCloneNeverDialsTheStoredAddresses
- name: cloned_node_ignores_stored_members
  file: server/member_list_file.go
  text: 'stored.NodeAddress == nodeAddress'
  replacement: 'true'
  package: server
  test: TestStoredMemberListAppliesOnlyAtTheSameAddress
- name: runs_of_an_added_server_are_compared
  file: meta/consensus/handshake.go
  text: 'return g.LaterRuns[id]'
  replacement: 'return run{}'
  package: meta/consensus
  test: TestImageOfAnAddedMemberIsStale
- name: substitute_of_a_dead_voter_keeps_its_vote
  file: meta/consensus/membership.go
  text: ' && !g.isSubstitute(current, location.Name)'
  replacement: ''
  package: meta/consensus
  test: TestRepeatedAdditionDoesNotDemoteTheSubstituteOfADeadVoter
- name: routes_of_a_listed_member_are_preferred
  file: network/router/subscription.go
  text: 's.directory.IsListed(member)'
  replacement: 'true'
  package: network/router
  test: TestSubscriptionPrefersAListedMemberToAnUnlistedLeader
- name: stale_disk_stores_no_address
  file: meta/consensus/join.go
  text: "if state.Disk != diskValid {\n\t\t\treturn\n\t\t}"
  replacement: ''
  package: meta/consensus
  test: TestMemberMovesWithAnOldImageWhileItsOriginalLeads
- name: first_answer_fixes_the_address_of_a_server
  file: meta/consensus/relocation.go
  text: 'first != replaced {'
  replacement: 'first == nil {'
  package: meta/consensus
  test: TestCopyAtTheListedAddressNeverReplacesAServerThatHasAnswered
