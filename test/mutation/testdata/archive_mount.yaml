- name: archive_mount_is_checked_before_a_deletion
  file: node/salvage/attempt.go
  text: 's.checkArchiveMount(donor)'
  replacement: '_ = donor'
  package: testing/incident
  test: TestRunningPrimaryLosesTheMountAfterAnApproval
