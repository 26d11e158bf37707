- name: pending_restore_opens_no_partition
  file: meta/planner/planner.go
  text: 'view.Definition.AwaitsRestore'
  replacement: 'false'
  package: testing/incident
  test: TestNoPartitionServesBetweenTheRequestsOfARestore
- name: bootstrap_refuses_an_archived_cluster
  file: meta/bootstrap/archive_check.go
  text: 'found != ""'
  replacement: 'false'
  package: testing/incident
  test: TestBootstrapRefusesAClusterThatTheArchiveMayHave
- name: bootstrap_needs_every_listing_of_a_directory
  file: meta/bootstrap/archive_check.go
  text: '!s.url.IsDirectory()'
  replacement: 'true'
  package: testing/incident
  test: TestBootstrapRefusesAClusterThatTheArchiveMayHave
- name: restore_needs_the_version_of_the_archive
  file: api/archive.go
  text: 'version < r.ClusterVersion'
  replacement: 'false'
  package: testing/incident
  test: TestRestoreNeedsTheVersionOfTheArchive
- name: lost_key_hash_is_refused
  file: storage/archive/key_hash.go
  text: 'if !found.MayHaveWrongKeyHash() {'
  replacement: 'if true {'
  package: testing/incident
  test: TestRestoreRefusesAnArchiveThatHasLostItsKeyHash
- name: overridden_descriptor_is_deleted
  file: storage/archive/descriptor.go
  text: 'a.replaceOverriddenDescriptors(*definition)'
  replacement: ''
  package: testing/incident
  test: TestRestoreRefusesAnArchiveThatHasLostItsKeyHash
