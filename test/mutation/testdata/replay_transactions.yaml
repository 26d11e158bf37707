- name: replay_finds_its_record
  file: kv/replay.go
  text: 'if isRepeated {'
  replacement: 'if false && isRepeated {'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_finds_a_resend
  file: kv/replay.go
  text: 'len(r.Outcome) >= outcomeHeaderSize && !isRefusedCopy'
  replacement: 'false && !isRefusedCopy'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_stores_the_idempotency_id
  file: kv/replay.go
  text: 'len(r.Outcome) >= outcomeHeaderSize && result != model.ReplayResent'
  replacement: 'false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_keeps_a_later_assignment
  file: kv/replay.go
  text: 'case isChanged && change.Effect == command.EffectAssignment:'
  replacement: 'case false:'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_keeps_a_merged_increment
  file: kv/replay.go
  text: 'isChanged && change.ElementName != nil'
  replacement: 'false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_changed_counter
  file: kv/replay.go
  text: 'case isCounter && isChanged:'
  replacement: 'case false:'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_changed_input
  file: kv/replay.go
  text: 'case isChanged && isDependent:'
  replacement: 'case false:'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_replaced_collection
  file: kv/replay.go
  text: 'guard.Incarnation != 0 && incarnation != guard.Incarnation'
  replacement: 'false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_failed_command
  file: kv/replay.go
  text: 'command.HasError(replies)'
  replacement: 'command.HasError(replies) && false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_withholds_all_copies_of_a_parcel
  file: operator/replay/transaction_send.go
  text: 'other.withholdTransaction(model.ReplayLookup, result.Outcome, result.Reason)'
  replacement: '_ = other'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_copies_only_pushed_items
  file: operator/replay/copy.go
  text: 'if !hasOnlyPushes {'
  replacement: 'if false && !hasOnlyPushes {'
  package: operator/replay
  test: TestCheckpointTakesNoRewrittenItemForAPush
- name: replay_copies_a_parcel_in_one_entry
  file: operator/replay/transaction_send.go
  text: 'return len(t.keys) > 1'
  replacement: 'return false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_needs_an_unlimited_credential
  file: server/limited_client.go
  text: 'transaction.Replay != nil'
  replacement: 'false'
  package: server
  test: TestLimitedCertificateSendsNoReplay
- name: replay_lists_an_expired_id
  file: kv/replay.go
  text: 'r.ResendExpiry != 0 &&'
  replacement: 'false &&'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_repeats_no_copied_increment
  file: kv/replay.go
  text: 'len(copied) > 0 &&'
  replacement: 'false &&'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_merges_no_single_lost_entry
  file: operator/replay/transaction.go
  text: 'write.order.Decree <= write.loss.BestCopy.Decree &&'
  replacement: 'false &&'
  package: operator/replay
  test: TestOnlyACommittedTransactionOfALostTailMergesWithoutAnID
- name: unchanged_write_is_stored_after_an_approval
  file: kv/transaction/transaction.go
  text: 'return t.source.GetLossMark() != 0'
  replacement: 'return false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_collection_deleted_before_its_creation
  file: kv/replay.go
  text: 'guard.Incarnation == 0 && incarnation > r.Since'
  replacement: 'false'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_an_expired_counter
  file: kv/replay.go
  text: 'r.hasExpiredInput(commands, replies)'
  replacement: 'false'
  package: ../test/process
  test: TestIncrementOfAnExpiredCounterIsListed
- name: copies_of_a_counter_share_one_entry
  file: operator/replay/transaction_send.go
  text: 'return t.hasList'
  replacement: 'return true'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
- name: replay_lists_a_copy_that_follows_an_entry
  file: kv/replay.go
  text: 'r.IsCopy && r.followsReplayedEntry(key)'
  replacement: 'false'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: plain_persist_is_stored_after_an_approval
  file: kv/write.go
  text: 'return model.Inheritance{Value: inheritance.Value}, true'
  replacement: 'return model.Inheritance{}, false'
  package: ../test/process
  test: TestReplayKeepsALaterPlainPersist
- name: replay_lists_a_write_that_reads_an_expired_key
  file: kv/replay.go
  text: '(isDependent || r.view.OpenKey(key.name)'
  replacement: '(r.view.OpenKey(key.name)'
  package: ../test/process
  test: TestWriteThatReadsAnExpiredKeyIsListed
- name: replay_lists_the_delete_of_a_kept_collection
  file: kv/replay.go
  text: 'return key.Exists && incarnation != 0'
  replacement: 'return false && incarnation != 0'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_lists_an_assignment_after_a_resend
  file: kv/replay.go
  text: 'r.repeatsEarlierWrite(key, key.Decree, r.Decree)'
  replacement: 'false'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_lists_a_collection_that_a_resend_has_restored
  file: kv/replay.go
  text: 'r.IsCopy && incarnation > r.Since &&'
  replacement: 'false &&'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_lists_the_plain_delete_of_a_kept_collection
  file: operator/replay/send.go
  text: 'return r.decideChangedKey(ctx, write)'
  replacement: 'return OutcomeChanged, nil'
  package: ../test/process
  test: TestLostTransactionsAreReplayedOnceOrListed
