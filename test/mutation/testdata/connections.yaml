- name: boot_clock_counts_suspension
  file: clock/clock_linux.go
  text: 'unix.ClockGettime(unix.CLOCK_BOOTTIME,'
  replacement: 'unix.ClockGettime(unix.CLOCK_MONOTONIC,'
  package: clock
  test: TestIncident42ClockCountsSuspension
- name: refused_multi_blocks_commands
  file: resp/session.go
  text: 's.hasRefusedMulti && scope < scopeAlways'
  replacement: 'false'
  package: resp
  test: TestIncident55NothingRunsAfterRefusedMulti
- name: refused_select_blocks_commands
  file: resp/session.go
  text: 's.hasRefusedSelect && scope == scopeData'
  replacement: 'false'
  package: resp
  test: TestIncident55NothingRunsAfterRefusedSelect
- name: refused_client_reply_ends_connection
  file: resp/session.go
  text: 'c.quitting = true'
  replacement: '_ = c'
  package: resp
  test: TestRefusedCommandHasNoEffect
- name: multi_is_read_without_memory
  file: resp/connection.go
  text: 'command.heldBytes+size <= unrefusedBytes'
  replacement: 'false'
  package: resp
  test: TestMultiIsRecognizedWithoutMemory
- name: pause_ends_period
  file: resp/pause.go
  text: 'if isPause {'
  replacement: 'if false {'
  package: ../test/process
  test: TestIncident56PausedNodeRunsNoBufferedCommand
- name: pause_closes_backlog
  file: resp/listener.go
  text: 'l.staleCount = info.Unacked'
  replacement: '_ = info'
  package: resp
  test: TestIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands
- name: pause_stops_waiting_writes
  file: resp/key_order.go
  text: 'p.server.pauses.getPeriodAt(now) != p.client.period'
  replacement: 'false'
  package: resp
  test: TestPauseStopsWaitingWrites
- name: old_input_of_closed_client
  file: resp/connection.go
  text: 'sinceLast >= lateAge && c.client.isAbandoned(lateAge)'
  replacement: 'sinceLast >= lateAge && false'
  package: resp
  test: TestOldCommandOfClosedClientDoesNotRun
- name: late_write_of_closed_client
  file: resp/key_order.go
  text: '&& p.client.isAbandoned(0)'
  replacement: '&& false'
  package: resp
  test: TestWaitingWritesOfClosedClientDoNotRun
- name: retries_of_closed_client
  file: resp/connection.go
  text: 'c.pipeline.stopWrites(errAbandoned)'
  replacement: '_ = c'
  package: resp
  test: TestWaitingWritesOfClosedClientDoNotRun
- name: cursor_is_exact_in_javascript
  file: resp/scan.go
  text: 'cursorBits = 53'
  replacement: 'cursorBits = 54'
  package: resp
  test: TestCursorsAreExactAsFloat64
- name: descriptor_budget_applies
  file: server/descriptors.go
  text: 'cmp.Or(p.Descriptors, maxDescriptorBudget)'
  replacement: 'cmp.Or(maxDescriptorBudget)'
  package: ../test/process
  test: TestIncident43IdleClientsStarveNeitherDiskNorReplication
- name: crash_is_not_wrong_usage
  file: cli/process.go
  text: 'debug.SetTraceback("crash")'
  replacement: 'debug.SetTraceback("single")'
  package: ../test/process
  test: TestIncident44CrashIsNotWrongUsageAndRestarts
- name: certificate_ends_with_authority
  file: credentials/issue.go
  text: 'template.NotAfter.After(authority.Leaf.NotAfter)'
  replacement: 'false'
  package: credentials
  test: TestNoCertificateOutlivesItsAuthority
