- name: record_names_the_prefix_of_its_transaction
  file: kv/transaction.go
  text: 'return model.NewSharedPrefix(keys)'
  replacement: 'return 0 * model.NewSharedPrefix(keys)'
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: prefix_covers_the_idempotency_id
  file: kv/transaction.go
  text: 'keys = append(keys, write.Entry.Key)'
  replacement: ''
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: replay_withholds_a_transaction_with_a_hidden_key
  file: operator/replay/copy.go
  text: '!b.AppliesPartialTransactions &&'
  replacement: 'false &&'
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: string_with_a_hidden_sibling_is_no_plain_write
  file: operator/replay/copy.go
  text: 'r.orderedKeys[string(record.Key)] = true'
  replacement: ''
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: kept_value_keeps_its_prefix
  file: kv/transaction.go
  text: 'prefix.Combine(operation.SharedPrefix)'
  replacement: 'prefix'
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: plain_expiry_keeps_the_prefix
  file: kv/write.go
  text: ', SharedPrefix: current.SharedPrefix}'
  replacement: '}'
  package: operator/replay
  test: TestTransactionWithAKeyInTheOnlyCopyOfALostBlock
- name: logged_expiry_applies_no_withheld_value
  file: operator/replay/transaction.go
  text: 'return t.MayShareTransaction(c.omitted)'
  replacement: 'return c == nil'
  package: operator/replay
  test: TestExpiryInALogAppliesNoPartOfAWithheldTransaction
- name: refilled_collection_keeps_a_later_expiry
  file: kv/replay_inheritance.go
  text: 'if !key.hasLaterExpiry || !key.isWritten {'
  replacement: 'if !key.isUnchanged || !key.hasLaterExpiry || !key.isWritten {'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
