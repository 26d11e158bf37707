- name: higher_generation_needs_a_common_leadership
  file: meta/restore_images.go
  text: 'if len(source.leaderships) == 0 {'
  replacement: 'if true {'
  package: meta
  test: TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer
