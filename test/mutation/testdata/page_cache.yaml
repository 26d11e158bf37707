- name: direct_read_after_a_failed_folio
  file: vfs/kernel_file.go
  text: 'return f.ReadDeviceAt(buffer, offset)'
  replacement: 'return count, err'
  package: fault
  test: TestIncident37BadSectorFailsBufferedReadsOfItsFolioOnly
- name: whole_sectors_after_a_failed_write
  file: vfs/kernel_file.go
  text: '!IsBadSector(readErr)'
  replacement: 'readErr == nil || true'
  package: fault
  test: TestIncident37PartialWriteRepairsABadSector
- name: size_after_a_write_of_whole_sectors
  file: vfs/kernel_file.go
  text: 'size < end {'
  replacement: 'size < 0 {'
  package: fault
  test: TestIncident37PartialWriteRepairsABadSector
- name: eviction_after_a_sync
  file: vfs/kernel_file.go
  text: 'err := f.Evict(); err != nil || syncErr == nil'
  replacement: 'err := error(nil); syncErr == nil'
  package: fault
  test: TestIncident38SyncAndEvictDiscardsLostWrites
- name: mirrored_file_from_the_device
  file: vfs/mirror.go
  text: 'readRange(file.ReadDeviceAt,'
  replacement: 'readRange(file.ReadAt,'
  package: fault
  test: TestIncident39MirroredFileIsReadFromTheDevice
- name: local_error_is_no_corruption
  file: vfs/mirror.go
  text: 'case IsBadSector(err):'
  replacement: 'case err != nil:'
  package: fault
  test: TestIncident43ExhaustionIsNoCorruptionOfAMirroredFile
