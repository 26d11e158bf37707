- name: update_of_a_string_inherits
  file: kv/transaction/inheritance.go
  text: 'inheritance.Value = inheritance.Value.AddFlag(model.AssignmentIsModified)'
  replacement: ''
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: update_of_an_element_inherits
  file: kv/transaction/inheritance.go
  text: 'k.changes[index].annotations = annotations'
  replacement: 'k.changes[index].annotations = model.Annotations{}'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: plain_expiry_inherits
  file: kv/write.go
  text: 'converted := model.NewOperationEntry(operation)'
  replacement: 'converted := model.NewOperationEntry(entry.GetOperation(0))'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: table_keeps_the_inheritance
  file: storage/table/record.go
  text: 'expiresAt: operation.ExpiresAt, annotations: operation.Annotations,'
  replacement: 'expiresAt: operation.ExpiresAt,'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: expired_record_keeps_the_inheritance
  file: storage/table/record.go
  text: 'case r.deleted && !r.annotations.IsZero():'
  replacement: 'case false:'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: inherited_value_supersedes_nothing
  file: kv/replay.go
  text: '&& r.hasInheritedValue(key, change):'
  replacement: '&& false:'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: inherited_expiry_supersedes_nothing
  file: kv/replay_inheritance.go
  text: 'return !key.hasLaterExpiry && key.ExpiresAt != key.lostExpiry'
  replacement: 'return false'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: replay_keeps_a_later_expiry
  file: kv/replay_inheritance.go
  text: 'written.SetExpiry(key.ExpiresAt)'
  replacement: ''
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: passed_lost_expiry_removes_no_later_write
  file: kv/replay_inheritance.go
  text: 'case !key.Exists || r.hasLostExpiryPassed(key) ||'
  replacement: 'case !key.Exists ||'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: equal_sum_is_no_replayed_write
  file: kv/conditions.go
  text: 'return wire.VerdictInherited'
  replacement: 'return wire.VerdictFails'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: write_before_a_contradiction_may_inherit
  file: operator/replay/transaction.go
  text: 'replay.ContinuedThrough = write.loss.BestCopy.Decree'
  replacement: ''
  package: operator/replay
  test: TestWriteBeforeTheApprovalOfAContradictionMayBuildOnAnOlderValue
- name: lost_result_replaces_no_write_that_it_lacks
  file: operator/replay/inheritance.go
  text: 'return assignedBelow != 0 && older.loss'
  replacement: 'return false && older.loss'
  package: operator/replay
  test: TestLostExpiryBetweenTwoApprovalsSupersedesNoAssignment
- name: write_before_a_contradiction_may_keep_an_expiry
  file: kv/replay_inheritance.go
  text: '&& r.expiresBeforeLostExpiry(key):'
  replacement: '&& false:'
  package: operator/replay
  test: TestWriteBeforeTheApprovalOfAContradictionMayBuildOnAnOlderValue
- name: kept_expiry_is_not_stated_again
  file: operator/replay/inheritance.go
  text: "&& t.skipsWrite(result.ExpiryBelow, &older.candidate)\n\t\t\t\t})"
  replacement: "&& false\n})"
  package: operator/replay
  test: TestExpiryThatASecondLossHasKeptReplacesNoneOfTheFirst
- name: result_with_an_outdated_expiry_is_withheld
  file: operator/replay/inheritance.go
  text: ' || c.skipsWrite(c.ExpiryBelow, older)'
  replacement: ''
  package: operator/replay
  test: TestExpiryThatASecondLossHasKeptReplacesNoneOfTheFirst
- name: skipped_write_is_stored
  file: model/inheritance.go
  text: 'return confirmed, (!isConfirmed'
  replacement: 'return confirmed, false && (!isConfirmed'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: replay_of_another_loss_is_a_change
  file: kv/replay_inheritance.go
  text: 'return highest > r.LossEnd ||'
  replacement: 'return false && highest > r.LossEnd ||'
  package: operator/replay
  test: TestReplayOfAnotherApprovalNeedsAReview
- name: kept_state_replaces_no_replay
  file: kv/replay_inheritance.go
  text: 'lowest < r.LossEnd && r.HasKeptState'
  replacement: 'lowest < r.LossEnd && false'
  package: operator/replay
  test: TestReplayOfAnotherApprovalNeedsAReview
- name: expired_record_flags_its_successor
  file: kv/source.go
  text: 'inheritance.Value = inheritance.Value.AddFlag(model.AssignmentFollowsExpiry)'
  replacement: ''
  package: operator/replay
  test: TestLostDeleteIsListedAfterAFurtherWriteOfItsExpiredKey
- name: skipped_expiry_of_a_second_loss_is_listed
  file: operator/replay/inheritance.go
  text: ' || t.hasSkippedExpiry(key, older)'
  replacement: ''
  package: operator/replay
  test: TestWriteOfASecondLossThatWasSkippedBecauseOfTheFirst
- name: removal_from_a_key_that_may_have_been_emptied_is_listed
  file: kv/replay.go
  text: 'key.ExpiresAt != 0 && r.mayHaveBeenEmptied(key)'
  replacement: 'false'
  package: operator/replay
  test: TestRemovalsOfTwoLossesLeaveNoExpiryOnALaterWrite
- name: expiry_of_a_key_that_may_have_been_emptied_is_listed
  file: kv/replay_inheritance.go
  text: 'key.lostExpiry != 0 && r.mayHaveBeenEmptied(key)'
  replacement: 'false'
  package: operator/replay
  test: TestOnlyAnAssignmentSupersedesALostWrite
- name: created_collection_supersedes_no_import
  file: kv/replay.go
  text: 'key.Type.IsCollection() && command.IsKeyword(change.Words[0], command.NameLoad)'
  replacement: 'false'
  package: operator/replay
  test: TestLaterElementSupersedesNoImportedCollection
- name: skipped_import_is_stored
  file: kv/command/load.go
  text: 'key.ConfirmSkippedImport()'
  replacement: ''
  package: operator/replay
  test: TestReplayUndoesNoImportThatALostRemovalHasSkipped
- name: import_splits_a_batch_that_exceeds_its_entry
  file: operator/bulk/import.go
  text: 'i.AfterLoss == model.LossRecreateDeleted && count > 1'
  replacement: 'false'
  package: operator/bulk
  test: TestImportStoresEverySkippedValueAgain
- name: string_that_replaces_an_expired_one_is_flagged
  file: kv/transaction/inheritance.go
  text: 'inheritance.Value |= model.AssignmentFollowsExpiry'
  replacement: ''
  package: operator/replay
  test: TestLostExtensionOfAStringThatHasExpiredAndBeenExtendedAgain
