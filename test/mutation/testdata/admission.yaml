- name: admission_bounds_uncommitted_bytes
  file: node/admission/admission.go
  text: 'if wait >= minCongestionWait {'
  replacement: 'if false {'
  package: node/admission
  test: TestOverloadedPartitionCommitsInTimeAtMostOfItsRate
- name: admission_share_grows
  file: node/admission/admission.go
  text: ' + float64(now-limit.observedAt)/float64(shareGrowthDuration)'
  replacement: ''
  package: node/admission
  test: TestLimitEndsOnADiskWhoseLatencyExceedsTheInitialShare
- name: admission_uses_the_own_timeout
  file: node/admission/admission.go
  text: 'limit.wait <= timeout || '
  replacement: ''
  package: node/admission
  test: TestShortTimeoutLimitsNoOtherClient
- name: second_copy_uses_headroom
  file: meta/rereplication/targets.go
  text: ' || request.Kind == SecondCopy && c[index].hasRoomForSecondCopy(request.Size)'
  replacement: ''
  package: meta/rereplication
  test: TestHeadroomDelaysNoSecondCopy
- name: expiry_leaves_the_space_of_its_merge
  file: node/checkpoint/full_disk.go
  text: 's.env.Tables.HasSpaceForFullMerge(s.replica.GetManifest(), 2*unflushedSize, lowestFreeBytes)'
  replacement: '(unflushedSize > 0 && lowestFreeBytes > 0)'
  package: testing/incident
  test: TestDeletesFreeAFullClusterThatHasNoRoomForAMerge
- name: batch_skips_the_end_of_a_segment
  file: storage/wal/commit.go
  text: ' && !l.prefersNextSegment()'
  replacement: ''
  package: storage/wal
  test: TestBatchSkipsTheEndOfASegment
- name: log_without_a_spare_skips_no_sector
  file: storage/wal/commit.go
  text: 'len(l.spares) >= spareCount'
  replacement: 'len(l.spares) >= 1'
  package: storage/wal
  test: TestLaterRecordsShareTheFrameOfASplitBatch
- name: later_records_share_the_frame_of_a_split_batch
  file: storage/wal/commit.go
  text: 'hasRest && l.unwritten.getLength()+l.incoming.getLength() > maxFrameLength'
  replacement: 'hasRest'
  package: storage/wal
  test: TestLaterRecordsShareTheFrameOfASplitBatch
- name: primary_applies_the_admission
  file: node/replica/writes.go
  text: 'case !queue.admission.AdmitWrite('
  replacement: 'case false && !queue.admission.AdmitWrite('
  package: testing/incident
  test: TestTimedOutWritesDoNotStarveLaterOnes
- name: primary_applies_the_admission_to_large_values
  file: node/replica/writes.go
  text: 'case !queue.admission.AdmitWrite('
  replacement: 'case false && !queue.admission.AdmitWrite('
  package: testing/incident
  test: TestLargeTimedOutWritesDoNotStarveLaterOnes
- name: stall_timeout_follows_the_last_commit
  file: node/log.go
  text: 'stalledCommitCount*n.env.LastCommitDuration'
  replacement: '0'
  package: testing/incident
  test: TestDisksThatTakeTwoStallTimeoutsCauseNoRepeatedReopening
- name: last_commit_duration_decays
  file: node/node.go
  text: 'TickInterval/replica.SyncDecayDivisor'
  replacement: '0'
  package: testing/incident
  test: TestOldStallDoesNotDelayTheDetectionOfAHungDisk
- name: received_entries_end_a_silence
  file: node/peer_probes.go
  text: 'return len(prepare.Entries) > 0'
  replacement: 'return false'
  package: testing/incident
  test: TestBurstOnSlowLinksArrivesGraduallyWithoutAFailover
- name: window_is_sent_in_small_prepares
  file: node/replica/primary.go
  text: 'min(size, maxPrepareSize)'
  replacement: 'size'
  package: testing/incident
  test: TestBurstOnSlowLinksArrivesGraduallyWithoutAFailover
- name: congestion_expires_after_its_last_refusal
  file: node/admission/controller.go
  text: 'limit.expiresAt, c.window.hasRefusal = now+congestionLifetime, true'
  replacement: 'limit.expiresAt, c.window.hasRefusal = now+time.Hour, true'
  test: TestBacklogLimitEndsAfterTimeouts
