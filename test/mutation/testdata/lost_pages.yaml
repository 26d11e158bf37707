- name: lost_page_is_computed_again
  file: storage/table/verifier.go
  text: 'err = v.rebuildPage(block, page)'
  replacement: ''
  package: storage/engine
  test: TestLossOfAMirroredBlockIsRepairedOrVisible
- name: scrub_stores_a_lost_page
  file: storage/table/verify.go
  text: 'if canRestore && h.layout.IsPage(block) {'
  replacement: 'if false {'
  package: storage/engine
  test: TestLossOfAMirroredBlockIsRepairedOrVisible
- name: summary_hides_no_lost_index
  file: storage/table/verify.go
  text: 'h.forgetMetadata()'
  replacement: ''
  package: storage/engine
  test: TestLossOfAMirroredBlockIsRepairedOrVisible
