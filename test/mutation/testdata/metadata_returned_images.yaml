- name: returned_image_lacks_a_registered_run
  file: meta/restore_images.go
  text: 'stored.Address.Run, bound,'
  replacement: '0, bound,'
  package: testing/incident
  test: TestReturnedImageLacksTheRunOfTheHaltedService
- name: returned_image_lacks_a_granted_run
  file: meta/restore_images.go
  text: 'grant.Run, held.record.Revision,'
  replacement: '0, held.record.Revision,'
  package: testing/incident
  test: TestReturnedImageLacksTheRunOfAnApprovedPartition
- name: replaced_disk_needs_the_same_last_leader
  file: meta/restore_images.go
  text: '!haveSameLastLeader(dumps)'
  replacement: 'false'
  package: meta
  test: TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer
- name: replaced_disk_is_heard_under_the_same_last_leader
  file: meta/restore_images.go
  text: '!haveSameLastLeader(dumps)'
  replacement: 'true'
  package: testing/incident
  test: TestReplacedDisksOfAnUncontradictedServiceAreHeard
