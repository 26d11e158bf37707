- name: limit_request_of_an_earlier_epoch_is_ignored
  file: meta/session.go
  text: '(change.Kind != wire.ChangeLimit || heartbeat.Applied.Epoch == l.state.Applied.Epoch)'
  replacement: 'true'
  package: testing/incident
  test: TestLimitRequestFromBeforeARebuildBlocksNoLaterOne
