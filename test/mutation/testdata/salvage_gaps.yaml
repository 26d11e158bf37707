- name: joined_gap_copies_older_records
  file: storage/engine/salvage_gaps.go
  text: 'table.FillGap(b.manifest, gaps, result.Output)'
  replacement: 'table.FillGap(b.manifest, gaps, nil)'
  package: storage/engine
  test: TestJoinedGapsKeepTheOlderRecordsBetweenThem
- name: joined_gap_copies_no_hidden_record
  file: storage/engine/salvage_gaps.go
  text: 'older.Gaps[index].Depth -= depth'
  replacement: 'older.Gaps[index].Depth = len(older.Files)'
  package: storage/engine
  test: TestJoinedGapsKeepTheOlderRecordsBetweenThem
