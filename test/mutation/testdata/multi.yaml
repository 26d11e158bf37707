- name: refused_command_aborts_its_transaction
  file: network/resp/connection.go
  text: 'c.transaction.phase = multiAborted'
  replacement: ''
  package: network/resp
  test: TestTransactionWithARefusedPartAppliesNothing
- name: refused_watch_aborts_its_transaction
  file: network/resp/transaction.go
  text: 'c.transaction.hasRefusedWatch || !readsRefusal'
  replacement: 'readsRefusal && false'
  package: network/resp
  test: TestTransactionWithARefusedPartAppliesNothing
- name: transaction_awaits_each_of_its_keys
  file: network/resp/key_order.go
  text: 'found != nil && queue != nil && found != queue'
  replacement: 'false'
  package: network/resp
  test: TestPipelineKeepsTheOrderOfEachKey
- name: shared_request_has_one_key
  file: network/resp/key_order.go
  text: 'string(o.getKey()) == string(o.next.getKey())'
  replacement: 'true'
  package: network/resp
  test: TestPipelineKeepsTheOrderOfEachKey
- name: refusal_of_a_shared_request_spares_the_others
  file: network/resp/key_order.go
  text: 'err != nil && q.separateOperations(err)'
  replacement: 'false'
  package: network/resp
  test: TestCommandsOnOneKeyShareARequestUnlessItIsRefused
- name: keys_of_a_partition_are_read_together
  file: network/resp/plan.go
  text: 'if group == nil {'
  replacement: 'if group == nil || isPlain {'
  package: network/resp
  test: TestKeysOfOnePartitionShareARequest
- name: watch_needs_a_client_that_keeps_its_connection
  file: network/resp/watch_pinning.go
  text: '!c.mayBypassWatch()'
  replacement: 'true'
  package: network/resp
  test: TestWatchIsRefusedIfItsClientMaySendExecElsewhere
- name: keys_are_grouped_only_with_a_definition
  file: network/resp/plan.go
  text: 'c.server.lacksDefinition.Load()'
  replacement: 'false'
  package: network/resp
  test: TestCommandOnSeveralKeysNeedsTheDefinition
