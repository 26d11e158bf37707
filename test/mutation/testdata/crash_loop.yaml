- name: crash_loop_evicts_no_run
  file: meta/consensus/storage.go
  text: 'state.IsRunUnannounced = true'
  replacement: 'state.IsRunUnannounced = false'
  package: meta/consensus
  test: TestRestoredDiskIsDetectedAfterACrashLoop
- name: announced_run_is_kept
  file: meta/consensus/handshake.go
  text: 'state.IsRunUnannounced = false'
  replacement: 'state.IsRunUnannounced = true'
  package: meta/consensus
  test: TestIntactDiskStaysValidAfterACrashLoop
