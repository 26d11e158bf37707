- name: crash_loop_evicts_no_run
  file: meta/consensus/runs.go
  text: 'newRun(previous.Sequence)), true'
  replacement: 'newRun(previous.Sequence)), false'
  package: meta/consensus
  test: TestRestoredDiskIsDetectedAfterACrashLoop
- name: announced_run_is_kept
  file: meta/consensus/handshake.go
  text: 'state.IsRunUnannounced = false'
  replacement: 'state.IsRunUnannounced = true'
  package: meta/consensus
  test: TestIntactDiskStaysValidAfterACrashLoop
- name: restored_disk_is_compared_with_each_peer_record
  file: meta/consensus/runs.go
  text: 'recorded.Sequence >= s.listAnnouncedRuns(peer)[0]'
  replacement: 'recorded.Sequence >= s.getRun().Sequence'
  package: meta/consensus
  test: TestRestoredDiskIsDetectedAfterACrashLoopWithAnOutdatedPeer
- name: run_of_an_absent_peer_is_kept
  file: meta/consensus/runs.go
  text: ' && !slices.Contains(announced, earlier.Sequence)'
  replacement: ' && len(announced) > 0'
  package: meta/consensus
  test: TestIntactDiskStaysValidAfterACrashLoop
