- name: archive_reads_pruned_seals
  file: storage/archive/pruned_seals.go
  text: 'seals[0].Pruned != model.PrunedApproved ||'
  replacement: 'true ||'
  package: testing/incident
  test: TestArchiveOutlastsThePruningOfApprovedSeals
- name: archive_keeps_records_with_pruned_seals
  file: storage/archive/garbage.go
  text: '!isReplaced || isSealSource ||'
  replacement: '!isReplaced || isSealSource && false ||'
  package: testing/incident
  test: TestCollectionKeepsTheRecordsWithPrunedSeals
- name: archive_gets_no_checkpoint_before_a_pruned_approval
  file: node/archiver/checkpoint.go
  text: '!s.replica.GetRecord().IsValid(manifest.Position, manifest.Position.Decree)'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveOutlastsThePruningOfApprovedSeals
