- name: boot_clock_counts_suspension
  file: platform/clock/clock_linux.go
  text: 'unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME,'
  replacement: 'unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC,'
  package: platform/clock
  test: TestIncident42ClockCountsSuspension
- name: refused_multi_blocks_commands
  file: network/resp/session.go
  text: 's.transaction.phase == multiRefused && scope < scopeTransactionEnd'
  replacement: 'false'
  package: network/resp
  test: TestIncident55NothingRunsAfterRefusedMulti
- name: refused_select_blocks_commands
  file: network/resp/session.go
  text: 's.hasRefusedSelect && scope == scopeData'
  replacement: 'false'
  package: network/resp
  test: TestIncident55NothingRunsAfterRefusedSelect
- name: refused_client_reply_ends_connection
  file: network/resp/session.go
  text: 'c.quitting = true'
  replacement: '_ = c'
  package: network/resp
  test: TestRefusedCommandHasNoEffect
- name: multi_is_read_without_memory
  file: network/resp/connection.go
  text: 'command.heldBytes+size <= unrefusedBytes'
  replacement: 'false'
  package: network/resp
  test: TestMultiIsRecognizedWithoutMemory
- name: pause_ends_period
  file: network/resp/pause.go
  text: 'if isPause {'
  replacement: 'if false {'
  package: ../test/process
  test: TestIncident56PausedNodeRunsNoBufferedCommand
- name: pause_closes_backlog
  file: network/resp/listener.go
  text: 'l.staleCount = info.Unacked'
  replacement: '_ = info'
  package: network/resp
  test: TestIncident56SuspensionClosesConnectionsWithoutRunningTheirCommands
- name: pause_stops_waiting_writes
  file: network/resp/key_order.go
  text: 'p.server.pauses.getPeriodAt(now) != p.client.period'
  replacement: 'false'
  package: network/resp
  test: TestPauseStopsWaitingWrites
- name: old_input_of_closed_client
  file: network/resp/connection.go
  text: 'sinceLast >= lateAge && c.client.isAbandoned(lateAge)'
  replacement: 'sinceLast >= lateAge && false'
  package: network/resp
  test: TestOldCommandOfClosedClientDoesNotRun
- name: late_write_of_closed_client
  file: network/resp/key_order.go
  text: '&& p.client.isAbandoned(0)'
  replacement: '&& false'
  package: network/resp
  test: TestWaitingWritesOfClosedClientDoNotRun
- name: retries_of_closed_client
  file: network/resp/connection.go
  text: 'c.pipeline.stopWrites(errAbandoned)'
  replacement: '_ = c'
  package: network/resp
  test: TestWaitingWritesOfClosedClientDoNotRun
- name: cursor_is_exact_in_javascript
  file: network/resp/scan.go
  text: 'cursorBits = 53'
  replacement: 'cursorBits = 54'
  package: network/resp
  test: TestCursorsAreExactAsFloat64
- name: descriptor_budget_applies
  file: server/descriptors.go
  text: 'cmp.Or(p.Descriptors, maxDescriptorBudget)'
  replacement: 'cmp.Or(maxDescriptorBudget)'
  package: ../test/process
  test: TestIncident43IdleClientsStarveNeitherDiskNorReplication
- name: crash_is_not_wrong_usage
  file: operator/cli/process.go
  text: 'debug.SetTraceback("crash")'
  replacement: 'debug.SetTraceback("single")'
  package: ../test/process
  test: TestIncident44CrashIsNotWrongUsageAndRestarts
- name: certificate_ends_with_authority
  file: network/credentials/issue.go
  text: 'template.NotAfter.After(authority.Leaf.NotAfter)'
  replacement: 'false'
  package: network/credentials
  test: TestNoCertificateOutlivesItsAuthority
- name: pipelines_leave_memory_free
  file: network/resp/memory.go
  text: 'max(privateBytes/2, heldBytes-largePipelineBytes)'
  replacement: 'int64(privateBytes / 2)'
  package: network/resp
  test: TestIncident78StalledPipelinesLeaveMemoryForALargeWrite
- name: proxy_port_never_redirects
  file: network/resp/redirection.go
  text: 'c.port != clusterPort || c.transaction.Watches != nil'
  replacement: 'c.transaction.Watches != nil'
  package: network/resp
  test: TestOnlyTheClusterPortRedirects
- name: watched_transaction_is_not_redirected
  file: network/resp/transaction.go
  text: 'open.Watches == nil && c.followsRedirectedExec()'
  replacement: 'c.followsRedirectedExec()'
  package: network/resp
  test: TestTransactionWithAWatchIsNotRedirected
- name: moved_slot_is_forwarded_at_first
  file: network/resp/redirection.go
  text: 'now-redirectionDelay < t.ownedUntil[slot]'
  replacement: 'false'
  package: network/resp
  test: TestMovedSlotIsForwardedUntilTheRedirectionDelay
- name: redirection_needs_a_live_owner
  file: network/resp/redirection.go
  text: '!c.probeOwner(table, target)'
  replacement: 'false'
  package: network/resp
  test: TestCommandWaitsForTheFailoverInsteadOfARedirectionToADeadNode
- name: redirection_needs_a_server
  file: network/resp/redirection.go
  text: 'case t.isSubstitute(slot):'
  replacement: 'case false:'
  package: network/resp
  test: TestSlotWithoutAServerIsNotRedirected
- name: scan_lists_a_lost_slot
  file: network/resp/scan_scope.go
  text: 'table.readAt - scanStartSpread'
  replacement: 'table.readAt'
  package: network/resp
  test: TestScanListsASlotThatHasLeftTheNode
- name: scan_repeats_for_a_slot_that_has_moved
  file: network/resp/scan_scope.go
  text: 'slices.Max(newest.leftAt[:]) <= s.pass.startedAt'
  replacement: 'true'
  package: network/resp
  test: TestScanListsASlotThatMovesBetweenOtherNodes
- name: scan_lists_a_partition_without_a_server
  file: network/resp/scan_scope.go
  text: 'return s.table.servers[partition] < 0'
  replacement: 'return false'
  package: network/resp
  test: TestScanOfEveryNodeIncludesAPartitionWithoutAServer
- name: pending_calls_follow_the_stored_key_hash
  file: network/router/key_map.go
  text: 'call.hasKey() && !call.attempts.MayHaveEffect()'
  replacement: 'false'
  package: network/router
  test: TestCallsFromBeforeTheFirstRoutesFollowTheStoredKeyHash
- name: no_command_overtakes_a_redirected_one
  file: network/resp/redirection.go
  text: 'return errRedirectedSlot'
  replacement: 'return nil'
  package: network/resp
  test: TestNoCommandOvertakesARedirectedOne
- name: redirection_of_a_pipeline_outlasts_a_lone_command
  file: network/resp/redirection.go
  text: 'soloExpiresAt = s.expiresAt'
  replacement: ''
  package: network/resp
  test: TestRedirectionOfALoneCommandEndsEarly
