- name: returned_image_of_any_generation
  file: meta/restore_images.go
  text: 'known.Member.Node == node && isBeforeRebuild'
  replacement: 'known.Member == member && isBeforeRebuild'
  package: testing/incident
  test: TestRebuildFindsImagesOfAnotherGeneration
- name: returned_image_precedes_an_earlier_rebuild
  file: meta/restore_images.go
  text: 'known.NamedAt.Term != 0 &&'
  replacement: 'false &&'
  package: testing/incident
  test: TestReturnedImagesFromBeforeAnEarlierRebuildAreNoWitnesses
- name: later_substitute_exposes_no_returned_disk
  file: meta/restore_images.go
  text: 'known.NamedAt.Term <= l.state.TermOffset'
  replacement: 'true'
  package: testing/incident
  test: TestReturnedImageLacksTheRunOfAnApprovedPartition
- name: grant_exposes_a_later_generation
  file: meta/restore_images.go
  text: 'getGeneration(granted.Member.Node) <= granted.Member.Generation'
  replacement: 'true'
  package: testing/incident
  test: TestRebuildFindsImagesOfAnotherGeneration
- name: resumed_generation_follows_a_branched_image
  file: meta/restore_images.go
  text: 'return definition != nil && slices.ContainsFunc'
  replacement: 'return false && slices.ContainsFunc'
  package: meta
  test: TestThirdDiskExcusesNoReplacedGeneration
- name: earlier_generation_precedes_a_rejoined_disk
  file: meta/restore_images.go
  text: 'mayFollowDisk := disk.Generation <= former.Member.Generation'
  replacement: 'mayFollowDisk := true'
  package: testing/incident
  test: TestRebuildHearsARestoredDiskThatHasRejoined
- name: resumed_disk_follows_the_replaced_run
  file: meta/restore_heard_disks.go
  text: 'runs = append(runs, ended.LastRun)'
  replacement: '_ = ended'
  package: testing/incident
  test: TestRebuildAcceptsADiskThatHasResumedItsGeneration
- name: resumed_disk_is_heard
  file: meta/restore_metadata.go
  text: 'dump.Generation < member.Generation && !hasResumed'
  replacement: 'dump.Generation < member.Generation && (!hasResumed || true)'
  package: testing/incident
  test: TestRebuildAcceptsADiskThatHasResumedItsGeneration
- name: returned_image_of_a_replaced_generation
  file: meta/restore_images.go
  text: 'known.Member == member && known.Term == 0'
  replacement: 'false'
  package: meta
  test: TestThirdDiskExcusesNoReplacedGeneration
- name: resumed_disk_follows_every_run_of_a_generation
  file: meta/restore_images.go
  text: 'if hasFollowed &&'
  replacement: 'if false && hasFollowed &&'
  package: testing/incident
  test: TestRebuildAcceptsAResumedDiskWhoseSubstituteHasRestarted
