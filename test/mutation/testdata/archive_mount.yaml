- name: archive_mount_is_checked_before_a_deletion
  file: node/replica/archive.go
  text: 'r.checkArchiveMount(donor)'
  replacement: '_ = donor'
  package: testing/incident
  test: TestRunningPrimaryLosesTheMountAfterAnApproval
