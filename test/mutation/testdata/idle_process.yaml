- name: idle_process_reads_the_clock
  file: network/resp/pause.go
  text: 'for ; ctx.Err() == nil; time.Sleep(observationInterval) {'
  replacement: 'for ; false; time.Sleep(observationInterval) {'
  package: network/resp
  test: TestIdleProcessIsNotPaused
