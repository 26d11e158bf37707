- name: closed_connection_returns_its_unsent_frames
  file: network/transport/loop_linux.go
  text: 'c.frames = c.conn.exchangeQueue(c.frames)'
  replacement: 'c.frames = nil'
  package: network/transport
  test: TestClientThatNeverReadsDelaysNoOther
- name: closed_connection_returns_its_incomplete_frame
  file: network/transport/loop_linux.go
  text: 'c.conn.reader.releaseAccount()'
  replacement: ''
  package: network/transport
  test: TestLoopClosesAConnectionWhoseIncompleteFrameExceedsTheMemoryPool
- name: closed_socket_returns_its_quota
  file: network/transport/polled_socket_linux.go
  text: '_ = s.Conn.Close()'
  replacement: ''
  package: network/transport
  test: TestLoopEchoesMessagesOfEverySize
- name: clients_take_turns
  file: platform/poller/poller.go
  text: 'p.events[:maxRoundRobinEventCount]'
  replacement: 'p.events[:]'
  package: platform/poller
  test: TestRoundRobinDescriptorsTakeTurnsAndDisplaceNothing
- name: timers_never_run_early
  file: platform/poller/timers.go
  text: 'last >= 0 && q.pending[last].dueAt <= now'
  replacement: 'last >= 0'
  package: platform/poller
  test: TestTimersRunInOrderAndNeverEarly
