- name: direct_read_after_a_failed_folio
  file: storage/vfs/kernel_file.go
  text: 'return f.ReadDeviceAt(buffer, offset)'
  replacement: 'return count, err'
  package: tools/fault
  test: TestIncident37BadSectorFailsBufferedReadsOfItsFolioOnly
- name: whole_sectors_after_a_failed_write
  file: storage/vfs/kernel_file.go
  text: '!IsBadSector(readErr)'
  replacement: 'readErr == nil || true'
  package: tools/fault
  test: TestIncident37PartialWriteRepairsABadSector
- name: size_after_a_write_of_whole_sectors
  file: storage/vfs/kernel_file.go
  text: 'size < end {'
  replacement: 'size < 0 {'
  package: tools/fault
  test: TestIncident37PartialWriteRepairsABadSector
- name: second_sync_of_an_inherited_file
  file: storage/vfs/kernel_file.go
  text: 'if file.Sync() == nil {'
  replacement: 'if false {'
  package: tools/fault
  test: TestIncident38SyncOfAnInheritedFileAcceptsLostWrites
- name: raft_log_is_loaded_without_the_page_cache
  file: meta/consensus/frame_scan.go
  text: "if s.mode != readCached {"
  replacement: "if s.mode == readDevice {"
  package: meta/consensus
  test: TestIncident38EntriesAfterAFailedSyncAndARestartAreDurable
- name: file_without_direct_io_is_refused
  file: storage/vfs/direct_support.go
  text: 'f.isAlignmentReported && f.alignment == 0'
  replacement: 'false'
  package: storage/vfs
  test: TestIncident63DirectReadsCountOnlyWhereTheyReachTheDevice
- name: file_with_journaled_data_is_refused
  file: storage/vfs/direct_support.go
  text: 'f.inodeFlags&bufferedInodeFlags != 0'
  replacement: 'false'
  package: storage/vfs
  test: TestIncident63DirectReadsCountOnlyWhereTheyReachTheDevice
- name: restored_table_is_verified_on_the_device
  file: storage/transfer/local_files.go
  text: 'm.getPartition(key.Partition).unverified[key] = true'
  replacement: ''
  package: storage/transfer
  test: TestIncident64RestoredTableCountsOnlyOnceTheDeviceHasIt
- name: mirrored_file_from_the_device
  file: storage/vfs/mirror.go
  text: 'readRange(file.ReadDeviceAt,'
  replacement: 'readRange(file.ReadAt,'
  package: tools/fault
  test: TestIncident39MirroredFileIsReadFromTheDevice
- name: local_error_is_no_corruption
  file: storage/vfs/mirror.go
  text: 'case IsBadSector(err):'
  replacement: 'case err != nil:'
  package: tools/fault
  test: TestIncident43ExhaustionIsNoCorruptionOfAMirroredFile
- name: failed_write_back_is_a_failed_sync
  file: storage/table/blocks.go
  text: 'h.noteSyncResult(h.store.disk.writeInBackground(h.file, data, offset))'
  replacement: 'h.store.disk.writeInBackground(h.file, data, offset)'
  package: storage/transfer
  test: TestIncident38FetchAfterAFailedWriteBackIsDurable
