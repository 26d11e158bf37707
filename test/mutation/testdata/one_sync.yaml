- name: unwritten_sector_means_torn
  file: storage/wal/replay.go
  text: 'case !provenPrepared && f.hasUnwrittenSector():'
  replacement: 'case false:'
  package: storage/wal
  test: TestTornFrameIsNoDamageInFilesThatWerePreallocatedWithZeros
- name: proven_frame_is_never_torn
  file: storage/wal/replay.go
  text: '!provenPrepared && f.hasUnwrittenSector()'
  replacement: 'f.hasUnwrittenSector()'
  package: storage/wal
  test: TestUnwrittenSectorOfAProvenFrameIsDamage
- name: zeroed_sector_is_not_unwritten
  file: storage/wal/scan.go
  text: 'c.file.zeroed = append(c.file.zeroed, index)'
  replacement: 'c.file.unwritten = append(c.file.unwritten, index)'
  package: storage/wal
  test: TestOpenStoresTheMissingCopy
- name: later_blank_is_not_unwritten
  file: storage/wal/sector.go
  text: 'case isLaterBlank(sector, name):'
  replacement: 'case false:'
  package: storage/wal
  test: TestOnlyIntactEarlierContentMakesTheLastFrameTorn
- name: active_segment_gets_blanks
  file: storage/wal/open.go
  text: 'kind == sectorUnreadable || kind == sectorZeroed'
  replacement: 'kind == sectorUnreadable'
  package: storage/wal
  test: TestTornFrameIsNoDamageInFilesThatWerePreallocatedWithZeros
- name: inherited_spare_gets_blanks
  file: storage/wal/open.go
  text: 'len(file.zeroed) > 0 &&'
  replacement: 'false &&'
  package: storage/wal
  test: TestTornFrameIsNoDamageInFilesThatWerePreallocatedWithZeros
- name: inherited_free_file_gets_blanks
  file: storage/wal/space.go
  text: 'free.number <= l.lastInheritedNumber'
  replacement: 'false'
  package: storage/wal
  test: TestTornFrameIsNoDamageInFilesThatWerePreallocatedWithZeros
- name: torn_sector_is_unwritten
  file: storage/wal/scan.go
  text: '+countIndexes(f.file.torn, f.dataStart, f.getDataEnd())'
  replacement: ''
  package: storage/wal
  test: TestFrameThatIsTornWithinASectorIsNoDamage
- name: torn_sector_is_erased
  file: storage/wal/open.go
  text: 'last.valid, last.torn, '
  replacement: 'last.valid, '
  package: storage/wal
  test: TestFrameThatIsTornWithinASectorIsNoDamage
- name: reused_file_gets_stamps
  file: storage/wal/space.go
  text: 'free.number <= l.lastUnstampedNumber'
  replacement: 'false'
  package: storage/wal
  test: TestFrameThatIsTornWithinASectorIsNoDamage
- name: only_an_earlier_stamp_shows_a_tear
  file: storage/wal/stamp.go
  text: ' && stamp == computeStamp(fileNumber, index, blockIndex)'
  replacement: ''
  package: storage/wal
  test: TestDamageWithinASectorIsNoTornWrite
