- name: replaced_disk_needs_the_same_last_leader
  file: meta/restore_images.go
  text: '!haveSameLastLeader(dumps)'
  replacement: 'false'
  package: meta
  test: TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer
