- name: query_awaits_its_barrier
  file: node/replica/transactions.go
  text: 'r.finishRead(q.caller, q.ballot, result.Barrier, result.Response, nil)'
  replacement: 'r.finishRead(q.caller, q.ballot, 0, result.Response, nil)'
  package: testing/incident
  test: TestQueryShowsNoUncommittedTransaction
- name: transaction_sees_prepared_writes
  file: kv/transaction.go
  text: 'entries, _ := m.log.GetLogEntries()'
  replacement: 'entries, committedCount := m.log.GetLogEntries(); entries = entries[:committedCount]'
  package: testing/incident
  test: TestTransactionSeesPreparedWrites
- name: transaction_stores_its_replies
  file: kv/transaction.go
  text: 'r.keys, r.content, string(r.replies)'
  replacement: 'r.keys, r.content, ""'
  package: testing/incident
  test: TestRetriedTransactionGetsItsFirstReplies
- name: idempotency_id_is_checked
  file: kv/transaction.go
  text: 'r.hasIdempotencyID(write) && r.findOutcome(write.Entry.Key, response)'
  replacement: 'false'
  package: testing/incident
  test: TestIdempotencyIDAppliesATransactionOnce
- name: idempotency_id_names_one_transaction
  file: kv/idempotency.go
  text: 'r.view.Fail(errReusedID)'
  replacement: '_ = errReusedID'
  package: testing/incident
  test: TestIdempotencyIDAppliesATransactionOnce
- name: duplicate_awaits_the_first_commit
  file: kv/idempotency.go
  text: 'r.source.barrier = max(r.source.barrier, stored.Decree)'
  replacement: ''
  package: testing/incident
  test: TestQueryShowsNoUncommittedTransaction
- name: watch_sees_an_expiry
  file: kv/transaction/key.go
  text: 'return uint64(record.Decree)<<1 | 1'
  replacement: 'return uint64(record.Decree) << 1'
  package: testing/incident
  test: TestWatchSeesEveryChangeOfItsKey
- name: watch_sees_a_set_and_delete
  file: kv/transaction/key.go
  text: ' && current < version'
  replacement: ''
  package: testing/incident
  test: TestWatchSeesEveryChangeOfItsKey
- name: transaction_awaits_a_due_expiry
  file: kv/transaction.go
  text: 'case run.source.unsettledExpiry != 0:'
  replacement: 'case false:'
  package: testing/incident
  test: TestPlainRequestsOnACollection
- name: run_with_a_miss_is_void
  file: kv/table_reads.go
  text: 'r.missedKeys = append(r.missedKeys, bytes.Clone(key))'
  replacement: '_ = bytes.Clone(key)'
  package: testing/incident
  test: TestRetriedTransactionGetsItsFirstReplies
- name: loads_belong_to_one_checkpoint
  file: kv/table_reads.go
  text: 'r.manifest, r.versions, r.pages, r.collectionPages, r.nearby = manifest, nil, nil, nil, table.NearbyElements{}'
  replacement: 'r.manifest = manifest'
  package: node/replica
  test: TestTransactionRepeatsItsReadsAfterAFlush
- name: get_refuses_a_collection
  file: kv/read.go
  text: 'return wrongTypeResponse'
  replacement: 'return response'
  package: testing/incident
  test: TestPlainRequestsOnACollection
- name: expire_keeps_the_type
  file: kv/write.go
  text: 'setHeaderExpiry(entry, current.Type, inheritance)'
  replacement: ''
  package: testing/incident
  test: TestPlainRequestsOnACollection
- name: transaction_stays_in_its_partition
  file: node/replica/transactions.go
  text: 'partition != o.partition'
  replacement: 'false'
  package: testing/incident
  test: TestRefusedTransactionHasNoEffect
- name: query_writes_nothing
  file: kv/transaction.go
  text: 'case write.operation == wire.OperationQuery:'
  replacement: 'case false:'
  package: testing/incident
  test: TestRefusedTransactionHasNoEffect
- name: reserved_key_is_refused
  file: node/clients.go
  text: 'case keyErr != nil:'
  replacement: 'case keyErr != nil && hasTransaction:'
  package: testing/incident
  test: TestKeyWithTheReservedPartIsRefused
- name: full_disk_refuses_new_elements
  file: node/replica/evaluation.go
  text: 'write.Entry.Kind == model.EntryTransaction && r.CheckSpace()'
  replacement: 'false && r.CheckSpace()'
  package: testing/incident
  test: TestFullClusterRefusesOnlyTransactionsThatAddValues
- name: collection_is_checked_after_a_loss
  file: kv/completeness.go
  text: 'c.isComplete = checksum == c.expected'
  replacement: 'c.isComplete = true'
  package: testing/incident
  test: TestApprovedBlockLeavesNoSilentHole
- name: check_counts_logged_deletes
  file: kv/transaction_index.go
  text: 'for name := range s.deletes {'
  replacement: 'for name := range map[string]bool{} {'
  package: testing/incident
  test: TestLostTransactionLeavesNoSilentHole
- name: verdict_ends_with_the_next_approval
  file: kv/completeness.go
  text: 'return historyScope{m.log.GetLossMark(), m.log.GetBallot()}'
  replacement: 'return historyScope{0, m.log.GetBallot()}'
  package: testing/incident
  test: TestSecondApprovalChecksCollectionsAgain
- name: deletion_changes_the_loss_mark
  file: node/replica/transactions.go
  text: 'add(sequence, ^uint64(record.LostThrough))'
  replacement: '_ = sequence'
  package: testing/incident
  test: TestApprovedBlockLeavesNoSilentHole
- name: missed_deletion_refuses_the_owner
  file: node/deletion/set.go
  text: 'request.Operation.HasTransaction() && keys.Overlaps(model.GetOwnedRange(request.Key))'
  replacement: 'false'
  package: testing/incident
  test: TestCopyThatMissedAnApprovalShowsTheSameHole
- name: report_names_the_owner
  file: storage/table/manifest.go
  text: 'result.HasElements = result.HasElements || c.hasElements'
  replacement: ''
  package: testing/incident
  test: TestReportNamesAHeaderThatEndsThePreviousBlock
- name: report_names_each_key_of_an_entry
  file: model/operation.go
  text: 'key, rest, isValid = cutSized(rest)'
  replacement: 'isValid, _ = false, rest'
  package: testing/incident
  test: TestLostTransactionLeavesNoSilentHole
- name: salvage_reads_transactions
  file: model/key_range_set.go
  text: 'if s.Contains(operation.Key) {'
  replacement: 'if s.Contains(entry.Key) && operation.Key != nil {'
  package: testing/incident
  test: TestSalvageRestoresElementsFromTransactions
- name: merge_drops_orphans
  file: node/checkpoint/flush.go
  text: 'request.DropsOrphans, request.LaterEntries = true,'
  replacement: 'request.DropsOrphans, request.LaterEntries = false,'
  package: testing/incident
  test: TestMergesDropTheElementsOfRemovedCollections
- name: later_header_keeps_its_elements
  file: storage/table/orphans.go
  text: '!filter.hasLaterHeader() && '
  replacement: ''
  package: storage/table
  test: TestMergeDropsOnlyOrphans
- name: unreadable_header_keeps_its_elements
  file: storage/table/orphans.go
  text: 'return isLive || err != nil'
  replacement: 'return isLive && err == nil'
  package: storage/table
  test: TestMergeDropsOnlyOrphans
- name: flushed_header_keeps_its_elements
  file: storage/table/orphans.go
  text: 'visit(nil, *m.entries[index])'
  replacement: '_ = index'
  package: storage/table
  test: TestMergeDropsOnlyOrphans
- name: flush_sees_a_prepared_extension
  file: node/checkpoint/flush.go
  text: '[len(request.Entries):]'
  replacement: '[:0]'
  package: testing/incident
  test: TestFlushKeepsElementsWhoseExpiryAPreparedWriteRemoves
- name: put_lowers_a_range_hint
  file: kv/transaction.go
  text: 'r.source.machine.hints.notePut(operation.Key)'
  replacement: ''
  package: testing/incident
  test: TestSortedSetAsAQueueMatchesAModel
- name: flush_lowers_a_range_hint
  file: kv/range_hints.go
  text: 'hint.manifest, hint.stored = manifest, hint.live'
  replacement: 'hint.manifest = manifest'
  package: testing/incident
  test: TestSortedSetAsAQueueMatchesAModel
- name: marks_list_each_key_of_a_transaction
  file: node/marks/sent_content.go
  text: 'for known.Key = range entry.UserKeys() {'
  replacement: 'for _, known.Key = range [][]byte{entry.Key} {'
  package: testing/incident
  test: TestMarksListEachKeyOfALostTransaction
- name: expired_header_goes_before_its_elements
  file: storage/table/orphans.go
  text: 'file == nil || slices.Contains(m.result.listReplacedFiles(), *file)'
  replacement: 'true'
  package: storage/table
  test: TestMergeDropsOnlyOrphans
- name: unchecked_read_ends_with_its_command
  file: kv/transaction/collection.go
  text: 'k.isUnchecked = false'
  replacement: ''
  package: testing/incident
  test: TestLostTransactionLeavesNoSilentHole
- name: check_takes_the_header_of_its_run
  file: kv/source.go
  text: 's.reads.addCheck(s.machine,'
  replacement: 'header, _ := model.DecodeCollectionHeader(s.FindRecord(collection.Owner).Value); checksum = header.Checksum; s.reads.addCheck(s.machine,'
  package: testing/incident
  test: TestVoidRunStoresNoWrongVerdict
- name: report_names_the_owner_of_an_outcome
  file: storage/table/merge.go
  text: 'm.result.hasElements || record.valueType.IsOwned()'
  replacement: 'm.result.hasElements || record.valueType == model.TypeElement'
  package: testing/incident
  test: TestReportNamesACounterWhoseIdempotencyIDsAreLost
- name: bad_block_invalidates_cached_elements
  file: storage/table/handle.go
  text: 'h.store.cache.invalidateDataBlocks(h.descriptor.Digest)'
  replacement: ''
  package: testing/incident
  test: TestCachedElementsOfALostBlockFailBeforeTheApproval
