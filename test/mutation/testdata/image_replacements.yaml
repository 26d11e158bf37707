- name: halted_log_exposes_an_empty_disk
  file: meta/restore_images.go
  text: 'mayBeRegisteredSince := l.state.Contains(dump.Newest)'
  replacement: 'mayBeRegisteredSince := false'
  package: meta
  test: TestEmptyDiskThatTheHaltedServiceRegisteredIsAnImage
