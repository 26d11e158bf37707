- name: resumed_generation_follows_a_branched_image
  file: meta/restore_images.go
  text: 'return definition != nil && slices.ContainsFunc'
  replacement: 'return false && slices.ContainsFunc'
  package: meta
  test: TestThirdDiskExcusesNoReplacedGeneration
- name: returned_image_of_a_replaced_generation
  file: meta/restore_images.go
  text: 'known.Member == member && known.Term == 0'
  replacement: 'false'
  package: meta
  test: TestThirdDiskExcusesNoReplacedGeneration
