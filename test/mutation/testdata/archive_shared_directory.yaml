- name: upload_needs_a_shared_directory
  file: storage/archive/mount.go
  text: 'return ErrNotMounted'
  replacement: 'return nil'
  package: testing/incident
  test: TestSyncFailsWhileAPrimaryLacksTheSharedDirectory
- name: probe_of_the_own_rack_proves_no_mount
  file: storage/archive/mount.go
  text: 'probe.key.RackHash != own.RackHash || s.owner.IsOnlyRack()'
  replacement: 'true'
  package: testing/incident
  test: TestNodesOfOneRackStartNoArchiveOnTheirSharedDisk
- name: sync_compares_the_directories
  file: meta/tasks/archive_sync.go
  text: '&& p.archiveReader.NeedsMountCheck()'
  replacement: '&& false'
  package: testing/incident
  test: TestSyncFailsWhileAPrimaryLacksTheSharedDirectory
