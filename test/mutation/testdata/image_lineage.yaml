- name: higher_generation_needs_a_common_leadership
  file: meta/restore_images.go
  text: 'if len(source.leaderships) == 0 {'
  replacement: 'if true {'
  package: meta
  test: TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer
- name: third_disk_connects_two_leaderships
  file: meta/restore_images.go
  text: 'if hasSeenNamed && '
  replacement: 'if false && '
  package: testing/incident
  test: TestRebuildHearsAReplacedDiskThatSharesNoLeaderWithAStalePeer
- name: third_disk_must_have_seen_the_named_entry
  file: meta/restore_images.go
  text: 'hasSeenNamed := false'
  replacement: 'hasSeenNamed := true'
  package: testing/incident
  test: TestRebuildFindsImagesWithAGenerationOfTheRestoredBranch
