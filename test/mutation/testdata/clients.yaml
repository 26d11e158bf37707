- name: each_attempt_passes_its_gate
  file: network/resp/key_order.go
  text: 'request.Gate = &q.gate'
  replacement: '_ = q'
  package: network/resp
  test: TestBlockedPipelineOfClosedClientStartsNoWrite
- name: unread_input_may_hide_a_close
  file: network/resp/presence.go
  text: 'unreadBytes >= openWindowBytes'
  replacement: 'unreadBytes < 0'
  package: network/resp
  test: TestBlockedPipelineOfClosedClientStartsNoWrite
- name: backlog_may_hide_a_close
  file: network/resp/presence.go
  text: 's.countUnreadBytes() < openWindowBytes'
  replacement: 'true'
  package: network/resp
  test: TestBackloggedWriteWithHiddenCloseDoesNotStart
