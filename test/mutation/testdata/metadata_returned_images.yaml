- name: returned_image_lacks_a_registered_run
  file: meta/restore_images.go
  text: 'stored.Address.Run, bound)'
  replacement: '0, bound)'
  package: testing/incident
  test: TestReturnedImageLacksTheRunOfTheHaltedService
- name: returned_image_lacks_a_granted_run
  file: meta/restore_images.go
  text: 'grant.Run, held.record.Revision)'
  replacement: '0, held.record.Revision)'
  package: testing/incident
  test: TestReturnedImageLacksTheRunOfAnApprovedPartition
