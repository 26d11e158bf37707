- name: contended_loop_confirms_before_it_applies
  file: meta/registration/disk_check.go
  text: 'disk.Confirmed = model.Revision{}'
  replacement: ''
  package: server
  test: TestContendedEventLoopDoesNotHaltTheLeader
- name: base_resets_the_entry_size
  file: node/holder/catalog.go
  text: 'c.Base, c.EntrySize, hasChanged = base, 0, true'
  replacement: 'c.Base, hasChanged = base, true'
  package: node/holder
  test: TestEachBasePermitsAsManyEntriesAsTheFirst
- name: replaced_frame_needs_no_snapshot
  file: node/holder/reader.go
  text: ' && !content.isReplacedBy(s.catalog.Base)'
  replacement: ''
  package: node/holder
  test: TestRepairedFrameCostsOneSnapshot
