- name: each_attempt_passes_its_gate
  file: network/resp/key_order.go
  text: 'request.Gate = &q.gate'
  replacement: '_ = q'
  package: network/resp
  test: TestBlockedPipelineOfClosedClientStartsNoWrite
- name: unread_input_may_hide_a_close
  file: network/resp/presence.go
  text: 'unreadBytes >= openWindowBytes'
  replacement: 'unreadBytes < 0'
  package: network/resp
  test: TestAcknowledgementIsNoEvidenceBesideUnreadInput
- name: backlog_may_hide_a_close
  file: network/resp/presence.go
  text: 's.countUnreadBytes() < openWindowBytes'
  replacement: 'true'
  package: network/resp
  test: TestBackloggedWriteWithHiddenCloseDoesNotStart
- name: go_redis_resends_no_pipeline
  file: network/resp/libraries.go
  text: 'return resendsPipeline'
  replacement: 'return resendsSafely'
  package: network/resp
  test: TestGoRedisResendsNoPipeline
- name: go_redis_reads_a_whole_transaction
  file: network/resp/session.go
  text: 'c.isGoRedis() && c.authenticated'
  replacement: 'false'
  package: network/resp
  test: TestGoRedisLearnsOfRefusedMultiFromExec
- name: late_clock_reading_has_no_vote
  file: meta/clustertime/keeper.go
  text: ' && isRecent {'
  replacement: ' && (isRecent || true) {'
  package: testing/incident
  test: TestLateHeartbeatsAtANewLeaderShortenNoTTL
- name: leader_clock_breaks_no_tie
  file: meta/clustertime/clock.go
  text: ':= IsDecisive(votes)'
  replacement: ':= IsDecisive(votes) || (own-lower).Abs() <= Tolerance'
  package: testing/incident
  test: TestSlowMachineOfTheLeaderAndANodeDeletesNothing
- name: restarted_node_awaits_agreed_time
  file: node/cluster_time.go
  text: 'n.driver.Now() < state.agreementDeadline'
  replacement: 'false'
  package: testing/incident
  test: TestRestartedNodeWithASlowClockServesNoExpiredKey
- name: first_entries_ignore_a_wrong_wall_clock
  file: meta/clustertime/keeper.go
  text: 'assignment.Provisional = '
  replacement: '_ = '
  package: testing/incident
  test: TestFirstEntriesAfterARestartIgnoreAWrongWallClock
- name: write_without_read_ahead_is_refused
  file: network/resp/presence.go
  text: 'return errUnobservable'
  replacement: 'return nil'
  package: network/resp
  test: TestLateWriteIsRefusedWithoutMemoryToReadAhead
- name: incomplete_read_ahead_may_hide_a_close
  file: network/resp/close_watch.go
  text: 's.presence.mayHideClose.Store(true)'
  replacement: ''
  package: network/resp
  test: TestLateWriteIsRefusedWithoutMemoryToReadAhead
- name: advancing_pipeline_sees_a_half_close
  file: network/resp/read_ahead.go
  text: 's.scheduleCloseCheck()'
  replacement: ''
  package: network/resp
  test: TestAdvancingPipelineOfHalfClosedClientStartsNoLateWrite
- name: read_ahead_finds_close_notify
  file: network/resp/tls_input.go
  text: 'hasInputEnded.Store(true)'
  replacement: 'hasInputEnded.Store(false)'
  package: network/resp
  test: TestBlockedPipelineStartsNoWriteAfterCloseNotify
- name: encrypted_input_may_hide_a_close
  file: network/resp/presence.go
  text: ' || s.mayHideAlert(now)'
  replacement: ''
  package: network/resp
  test: TestTLSClientIsNotConnectedWithoutRecentDecryption
- name: advancing_pipeline_is_read_ahead
  file: network/resp/close_watch.go
  text: 'unreadBytes >= openWindowBytes'
  replacement: 'false'
  package: network/resp
  test: TestAdvancingPipelineHidesNoHalfClose
- name: members_outvote_the_only_rack
  file: meta/clustertime/member_clocks.go
  text: 'isOnlyRack && len(members) >= 2'
  replacement: 'isOnlyRack && false'
  package: testing/incident
  test: TestMembersOutvoteTheClockOfTheOnlyRackAndTheLeader
- name: members_decide_between_racks
  file: meta/clustertime/member_clocks.go
  text: 'len(rackVotes) >= 2 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestMembersDecideBetweenTwoRacks
- name: members_vote_only_if_they_agree
  file: meta/clustertime/member_clocks.go
  text: 'isSharedByTwo(members, lower)'
  replacement: 'true'
  package: testing/incident
  test: TestMembersThatDisagreeDecideNothingBetweenTwoRacks
- name: late_member_reading_has_no_vote
  file: meta/clustertime/member_clocks.go
  text: 'k.listMemberClocks(maxReadingDelay)'
  replacement: 'k.listMemberClocks(time.Hour)'
  package: testing/incident
  test: TestLateMemberReadingsBoundTheTimeButDoNotVote
- name: member_reading_expires
  file: meta/clustertime/member_clocks.go
  text: ' && k.Now()-reading.receivedAt <= memberReadingLifetime'
  replacement: ''
  package: testing/incident
  test: TestSilentMemberDoesNotVoteWithItsFormerClock
- name: key_is_present_only_by_member_clocks
  file: meta/clustertime/keeper.go
  text: 'k.latest = max(k.latest, upper)'
  replacement: '_ = upper'
  package: testing/incident
  test: TestLateMemberReadingsBoundTheTimeButDoNotVote
- name: later_clock_outlasts_its_silence
  file: node/cluster_time.go
  text: 'max(s.latestOffset, assigned'
  replacement: 'max(0, assigned'
  package: testing/incident
  test: TestExpiredKeyStaysHiddenWhenTheLaterClockFallsSilent
- name: key_is_present_only_by_both_clocks
  file: meta/clustertime/keeper.go
  text: 'assignment.Latest = '
  replacement: '_ = '
  package: testing/incident
  test: TestSlowClockOfTwoServesNoExpiredKey
- name: slow_disks_extend_the_stall_timeout
  file: node/replica/stall_timeout.go
  text: 'stallSyncCount = 3'
  replacement: 'stallSyncCount = 0'
  package: testing/incident
  test: TestEquallySlowDisksDropNoBackup
- name: slow_disks_extend_the_fetch_timeout
  file: node/replica/stall_timeout.go
  text: 'fetchSyncCount = 10'
  replacement: 'fetchSyncCount = 0'
  package: testing/incident
  test: TestEquallySlowDisksDropNoBackup
- name: slow_disks_of_idle_nodes_are_timed
  file: node/health.go
  text: 'health.isReferenceDue && '
  replacement: 'false && '
  package: testing/incident
  test: TestNodeReturnsToAnIdleClusterWhoseDisksAreAsSlow
- name: slow_disks_need_frequent_symptoms
  file: meta/detector/delay.go
  text: 'minSymptomCount = 3'
  replacement: 'minSymptomCount = 1'
  package: meta/detector
  test: TestOnlyFrequentDelaysKeepASlowNodeImpaired
- name: redis_py_gets_no_push
  file: network/resp/slot_notifier.go
  text: 'if c.isRedisPy() {'
  replacement: 'if false {'
  package: network/resp
  test: TestRedisPyGetsNoPushEvenDuringItsHandshake
