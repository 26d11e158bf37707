- name: import_batch_follows_its_predecessor
  file: kv/import.go
  text: 'progress.Sequence == batch.Previous && batch.Sequence > batch.Previous'
  replacement: 'batch.Sequence > batch.Previous'
  package: operator/bulk
  test: TestRepeatedBatchHasNoEffect
- name: import_after_a_loss_needs_a_policy
  file: kv/import.go
  text: 'batch.AfterLoss == model.LossRefuse &&'
  replacement: 'false &&'
  package: operator/bulk
  test: TestImportAfterALossNeedsAPolicyForDeletedKeys
- name: import_after_a_loss_keeps_deletes
  file: kv/transaction/import.go
  text: 'k.transaction.KeepsDeleted && k.record.IsRemoved'
  replacement: 'false'
  package: operator/bulk
  test: TestImportAfterALossNeedsAPolicyForDeletedKeys
- name: import_keeps_an_existing_key
  file: kv/command/load.go
  text: 'attributes.Tag == 0 && tag == 0 && exists(key)'
  replacement: 'false'
  package: operator/bulk
  test: TestExistingKeyKeepsItsValue
- name: import_continues_only_its_collection
  file: kv/command/load.go
  text: 'attributes.Tag != tag ||'
  replacement: 'false ||'
  package: operator/bulk
  test: TestClientThatReplacesAnUnfinishedCollectionWins
- name: unfinished_collection_is_unreadable
  file: kv/transaction/collection.go
  text: '!k.isUnchecked && k.refuseImporting()'
  replacement: 'false'
  package: operator/bulk
  test: TestUnfinishedCollectionIsNeverVisible
- name: export_checks_each_collection
  file: operator/bulk/assembler.go
  text: 'top.checksum != top.header.Checksum'
  replacement: 'false'
  package: operator/bulk
  test: TestExportRefusesACollectionWithLostElements
- name: export_joins_only_adjacent_pages
  file: operator/bulk/export.go
  text: 'page.StartHash != previous.NextHash'
  replacement: 'false'
  package: operator/bulk
  test: TestExportJoinsNoPagesOfTwoSnapshots
- name: export_awaits_the_commit_of_its_snapshot
  file: node/snapshots/snapshots.go
  text: 'Value: page}, current.position.Decree, err)'
  replacement: 'Value: page}, 0, err)'
  package: testing/incident
  test: TestExportShowsNoUncommittedWrite
- name: snapshot_pins_its_tables
  file: node/snapshots/snapshots.go
  text: 'unpin: source.Tables.PinManifest(source.Partition, source.Manifest)'
  replacement: 'unpin: func() {}'
  package: testing/incident
  test: TestExportReadsOneSnapshotWhileTablesAreReplaced
- name: export_respects_the_credential
  file: network/credentials/limits.go
  text: 'err == nil && l.permitsKey(model.GetOwner(operation.Key))'
  replacement: 'err == nil'
  package: server
  test: TestLimitedCertificateExportsAndImportsOnlyItsKeys
- name: import_starts_again_after_an_interior_loss
  file: kv/import.go
  text: 'losses.DeletionSequence|losses.RangeHash != 0'
  replacement: 'false'
  package: operator/bulk
  test: TestImportStartsAgainAfterALossInTheMiddleOfTheHistory
