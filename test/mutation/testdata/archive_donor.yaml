- name: archive_repairs_blocks
  file: storage/transfer/pull.go
  text: 'm.maybeAddArchive(p, now)'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveRepairsABlockThatIsBadOnEveryCopy
- name: corrupt_archived_block_is_reported
  file: storage/transfer/archive.go
  text: ', Unverified: true'
  replacement: ''
  package: testing/incident
  test: TestRestoreSalvagesACorruptBlockOfTheArchive
- name: approval_awaits_a_last_salvage
  file: node/approval/applier.go
  text: 'a.salvager.StartRound()'
  replacement: ''
  package: testing/incident
  test: TestApprovedBlockIsSalvagedBeforeItsDeletion
- name: approval_reads_the_archive_again
  file: meta/diagnosis/archive.go
  text: 'len(findings) == 1 || '
  replacement: ''
  package: testing/incident
  test: TestReportWithoutTheArchiveSaysSoAndExpiresWithItsReturn
- name: archive_proof_is_repeated
  file: meta/planner/3_seal.go
  text: '= !decision.UsesArchive(), nil'
  replacement: '= true, nil'
  package: testing/incident
  test: TestArchiveThatShrinksDuringARestoreGetsAnotherReport
- name: one_copy_reads_the_archive
  file: meta/rereplication/plan.go
  text: 'neededCount = 1'
  replacement: 'neededCount = 2'
  package: testing/incident
  test: TestArchiveRestoresASealedPartitionWithoutAnApproval
- name: restore_flushes_pending_installs
  file: node/replica/archive.go
  text: '|| lacksTables &&'
  replacement: '|| lacksTables && false &&'
  package: testing/incident
  test: TestArchiveRestoresASealedPartitionWithoutAnApproval
- name: restore_flush_keeps_later_deletions
  file: node/replica/archive.go
  text: 'r.deletions.HasPendingAfter(end)'
  replacement: 'false'
  package: testing/incident
  test: TestApprovedKeyDoesNotReturnFromTheArchive
- name: archive_is_no_copy
  file: meta/recovery/decide.go
  text: 'findBound(record, decision.ListNodeSurvivors())'
  replacement: 'findBound(record, decision.Survivors)'
  package: meta/recovery
  test: TestArchiveDoesNotReplaceACopyOfARebuiltRecord
- name: salvage_needs_every_write_of_a_range
  file: storage/engine/salvage.go
  text: ' || !request.hasWritesOf(gap.Lost.Keys)'
  replacement: ''
  package: storage/engine
  test: TestSalvageFillsOnlyTheRangesWhoseEntriesItHas
- name: rebuilt_record_takes_archived_seals
  file: meta/planner/2_decide_archive.go
  text: 'laterRecord: reply.Record, '
  replacement: ''
  package: testing/incident
  test: TestRebuiltRecordTakesTheSealsOfTheArchive
