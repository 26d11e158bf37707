- name: garbage_weight_follows_the_slack
  file: storage/mergequeue/space.go
  text: 'weight := tableSize/4/max(slackSize, 1) + 1'
  replacement: 'weight := int64(0)'
  package: testing/incident
  test: TestSpaceLevelOfABackupMakesAMergeDue
- name: primary_uses_the_space_level_of_its_backups
  file: node/replica/primary.go
  text: 'if ack.SpaceLevel != 0 {'
  replacement: 'if false {'
  package: testing/incident
  test: TestSpaceLevelOfABackupMakesAMergeDue
- name: highest_recent_level_of_the_backups_applies
  file: node/checkpoint/compaction.go
  text: 'if now < s.merges.followerSpaceUntil {'
  replacement: 'if false {'
  package: node/checkpoint
  test: TestHighestRecentLevelOfTheFollowersApplies
- name: merges_may_use_their_reserve
  file: node/reserve.go
  text: 'if state.freeBytes < 2*required {'
  replacement: 'if false {'
  package: testing/incident
  test: TestOverwritesNeverReachTheReserve
- name: merge_queue_bounds_the_running_merges
  file: storage/mergequeue/queue.go
  text: 'if state.runningCount < maxRunningCount {'
  replacement: 'if true {'
  package: storage/mergequeue
  test: TestFreeSlotGoesToTheHighestPriorityThatTakesIt
- name: merge_queue_resumes_until_a_waiter_takes_the_slot
  file: storage/mergequeue/queue.go
  text: 'next.resume()'
  replacement: 'next.resume(); break'
  package: storage/mergequeue
  test: TestFreeSlotGoesToTheHighestPriorityThatTakesIt
- name: merge_queue_drops_the_waits_of_a_former_primary
  file: storage/mergequeue/queue.go
  text: 'q.kinds[kind].removeWaiter(partition)'
  replacement: '_ = kind'
  package: storage/mergequeue
  test: TestFreeSlotGoesToTheHighestPriorityThatTakesIt
- name: merges_of_a_full_disk_are_not_paced
  file: storage/mergequeue/rate.go
  text: 'count == 0 || total.exhaustedCount > 0'
  replacement: 'count == 0'
  package: storage/mergequeue
  test: TestRateFollowsTheWritesAndTheBacklog
- name: merge_rate_follows_the_backlog
  file: storage/mergequeue/rate.go
  text: 'math.Exp2(min(exponent, maxExponent))'
  replacement: 'math.Exp2(0*exponent)'
  package: storage/mergequeue
  test: TestRateFollowsTheWritesAndTheBacklog
- name: lagging_merges_limit_writes
  file: storage/mergequeue/rate.go
  text: 'return q.writeCredit >= 0 ||'
  replacement: 'return true ||'
  package: storage/mergequeue
  test: TestWritesFollowFullMergesOnlyWhereGarbageFillsTheDisk
- name: only_a_running_merge_limits_writes
  file: storage/mergequeue/rate.go
  text: 'now >= q.limitedUntil ||'
  replacement: ''
  package: storage/mergequeue
  test: TestWritesFollowFullMergesOnlyWhereGarbageFillsTheDisk
- name: learner_keeps_the_space_for_the_merged_partition
  file: node/install/space.go
  text: 'return checkpoint.GetSize() > mergedSize &&'
  replacement: 'return checkpoint.GetSize() > 2*mergedSize &&'
  package: testing/incident
  test: TestDivergingCopyLeavesTheSpaceToFinish
- name: merges_yield_to_a_rebuild
  file: storage/engine/compact.go
  text: 'Floor: rate / mergeFloorDivisor'
  replacement: 'Floor: rate'
  package: storage/engine
  test: TestCompactionUsesTheBudgetAboveItsFloor
- name: critical_space_ends_a_pin
  file: node/checkpoint/pins.go
  text: 'case space >= mergequeue.SpaceCritical:'
  replacement: 'case space > mergequeue.SpaceExhausted:'
  package: testing/incident
  test: TestPinOfAnAbsentCopyDoesNotKeepAClusterFull
- name: deletes_end_no_pin_of_an_absent_copy
  file: node/checkpoint/pins.go
  text: 'liveSize && s.hasNewCopy(known)'
  replacement: 'liveSize'
  package: testing/incident
  test: TestReturningCopyMovesOnlyMissedBytesAfterMassDeletes
- name: garbage_uses_only_part_of_the_reserve
  file: node/reserve.go
  text: 'min(u.uninstalledBytes+min(u.garbageBytes, u.getMaxGarbageBytes()), model.GetMergeReserve(u.tableBytes, u.replicaCount)/maxUsedReserveDivisor)'
  replacement: 'u.uninstalledBytes + u.garbageBytes'
  package: node
  test: TestGarbageOfALargeNodeUsesAtMostHalfOfTheReserve
- name: garbage_leaves_the_space_of_a_merge_step
  file: node/reserve.go
  text: '-stepBytes, 0)'
  replacement: '-0*stepBytes, 0)'
  package: node
  test: TestGarbageLeavesTheSpaceOfAMergeStep
- name: incoming_copies_lower_the_slack
  file: node/reserve.go
  text: ' - stats.BytesRemaining'
  replacement: ''
  package: testing/incident
  test: TestIncomingCopiesRaiseTheSpaceLevel
- name: backup_takes_the_live_size
  file: node/replica/follower.go
  text: 'follower.liveSize = prepare.LiveSize'
  replacement: 'follower.liveSize = 0'
  package: testing/incident
  test: TestBackupLearnsTheLiveSizeWhereSpaceIsLow
- name: primary_announces_its_estimate
  file: node/checkpoint/garbage.go
  text: '!s.isStopped && s.getSpace() != mergequeue.SpaceSufficient'
  replacement: 'false'
  package: testing/incident
  test: TestBackupLearnsTheLiveSizeWhereSpaceIsLow
- name: running_copy_keeps_its_pin
  file: node/checkpoint/pins.go
  text: 'known.phase == pinFetching && space < mergequeue.SpaceExhausted'
  replacement: 'false'
  package: testing/incident
  test: TestLowSpaceDoesNotRestartARunningCopy
- name: low_space_raises_the_shipping_rate
  file: storage/ioscheduler/scheduler.go
  text: ', s.settings.ShippingRate'
  replacement: ''
  package: storage/ioscheduler
  test: TestOutputOfMergesGetsTheRateThatLowSpaceNeeds
- name: catch_up_margin_follows_the_fetched_size
  file: storage/engine/space.go
  text: 'tableSize/minCatchUpMarginDivisor+catchUpMarginFactor*fetchedSize'
  replacement: 'tableSize'
  package: storage/engine
  test: TestFullNodeHasSpaceForACatchUpBesideOtherCopies
- name: reclaimable_space_admits_a_copy
  file: meta/rereplication/queue.go
  text: 'known.report.GetAvailableBytes()'
  replacement: 'known.report.FreeBytes'
  package: testing/incident
  test: TestReclaimableSpaceOfATargetAdmitsACopy
- name: declined_merge_yields_to_later_deletes
  file: node/checkpoint/full_disk.go
  text: '|| hasNewGarbage &&'
  replacement: '|| false && hasNewGarbage &&'
  package: testing/incident
  test: TestDeletesOnDisksWithoutRoomForTheNewerRuns
- name: follower_deletes_an_abandoned_output
  file: node/install/offers.go
  text: 'if hasFetched &&'
  replacement: 'if false && hasFetched &&'
  package: testing/incident
  test: TestDeletesOnDisksWithoutRoomForTheNewerRuns
