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
- name: endpoints_are_compared
  file: meta/archiveread/mounts.go
  text: 'Archive.DependsOnNode()'
  replacement: 'Archive.IsDirectory()'
  package: testing/incident
  test: TestSyncFailsWhileAPrimaryHasAnotherEndpoint
- name: different_endpoints_need_several_readers
  file: meta/archiveread/coordinator.go
  text: '|| c.hasMismatch()'
  replacement: ''
  package: testing/incident
  test: TestApprovalIsRefusedWhileThePrimaryHasAnotherEndpoint
