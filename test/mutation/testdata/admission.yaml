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
  file: meta/rebuild/targets.go
  text: ' || request.Kind == SecondCopy && c[index].hasRoomForSecondCopy(request.Size)'
  replacement: ''
  package: meta/rebuild
  test: TestHeadroomDelaysNoSecondCopy
- name: expiry_leaves_the_space_of_its_merge
  file: node/checkpoint/full_disk.go
  text: 's.env.Tables.HasSpaceForFullMerge(s.replica.GetManifest(), 2*unflushedSize)'
  replacement: 'unflushedSize > 0'
  package: testing/incident
  test: TestDeletesFreeAFullClusterThatHasNoRoomForAMerge
