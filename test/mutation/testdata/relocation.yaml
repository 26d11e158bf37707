- name: corrupt_inode_is_relocated
  file: storage/table/store.go
  text: 'vfs.NewRelocating(fileSystem)'
  replacement: 'fileSystem'
  package: testing/incident
  test: TestCorruptInodeCostsOneTable
- name: corrupt_directory_is_no_missing_table
  file: storage/vfs/relocation.go
  text: ' || !r.hasCorruptInode(baseName)'
  replacement: ''
  package: testing/incident
  test: TestCorruptDirectoryIsALocalError
- name: repeated_relocation_is_listed
  file: storage/vfs/relocation.go
  text: 'for strings.HasSuffix(names[index], relocatedSuffix) {'
  replacement: 'if strings.HasSuffix(names[index], relocatedSuffix) {'
  package: storage/vfs
  test: TestListFindsTheLastRelocationOfAFile
