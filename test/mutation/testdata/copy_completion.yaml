# Guards that let a copy finish within its throttle.
- name: pause_spares_a_long_catch_up
  file: node/install/checkpoint_fetch.go
  text: 'return transfer.LongCatchUp'
  replacement: 'return transfer.Rebuild'
  package: testing/incident
  test: TestPauseSparesAReturningCopyThatIsFarBehind
- name: pause_stops_new_copies
  file: storage/transfer/grants.go
  text: 'm.Scheduler.GetSettings().Paused &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestPauseOutlivesTheLeaderAndSparesAReturningCopy
- name: new_copy_checks_its_space
  file: node/install/space.go
  text: 'i.env.Tables.HasSpaceForNewCopy(i.partition, manifest)'
  replacement: 'true'
  package: testing/incident
  test: TestNewCopyDoesNotFillADiskThatShrankAfterItsAdmission
- name: missed_merge_needs_space
  file: node/install/space.go
  text: '>= base && !i.hasSpaceFor(newest)'
  replacement: '>= base && false'
  package: testing/incident
  test: TestLearnerDoesNotFillItsDiskForAMissedMerge
- name: learner_without_space_is_not_awaited
  file: node/replica/follower.go
  text: 'ack.Prepared = 0'
  replacement: ''
  package: testing/incident
  test: TestLearnerDoesNotFillItsDiskForAMissedMerge
- name: awaited_learner_has_seen_each_merge
  file: node/replica/primary.go
  text: ' && follower.prepared >= r.installer.GetMergeDecree()'
  replacement: ''
  package: testing/incident
  test: TestLearnerDoesNotFillItsDiskForAMissedMerge
- name: copy_stays_new_after_a_restart
  file: node/replica/storage.go
  text: 'r.installer.SetUnfinishedCopy(header.State.IsUnfinishedCopy)'
  replacement: ''
  package: testing/incident
  test: TestPauseStopsANewCopyAfterItsRestart
- name: member_is_no_new_copy
  file: node/replica/replica.go
  text: 'r.maybeFinishCopy()'
  replacement: ''
  package: testing/incident
  test: TestPauseStopsANewCopyAfterItsRestart
