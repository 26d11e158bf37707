- name: corrupt_inode_is_relocated
  file: storage/table/store.go
  text: 'vfs.NewRelocating(fileSystem)'
  replacement: 'fileSystem'
  package: testing/incident
  test: TestCorruptInodeCostsOneTable
- name: corrupt_directory_is_no_missing_table
  file: storage/vfs/relocation.go
  text: ' || !r.hasCorruptInode(name)'
  replacement: ''
  package: testing/incident
  test: TestCorruptDirectoryIsALocalError
