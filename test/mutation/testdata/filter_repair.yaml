- name: bad_block_supplies_its_filter_segments
  file: storage/table/filter_repair.go
  text: 'hasSegment = true'
  replacement: ''
  package: storage/engine
  test: TestFilterOfALostBlockIsRepairedFromAnyHolder
- name: received_filter_segment_needs_its_checksum
  file: storage/table/filter_repair.go
  text: '!isSegmentValid(file, index, segment)'
  replacement: 'false'
  package: storage/engine
  test: TestReceivedFilterSegmentNeedsItsChecksum
