- name: salvage_before_switch
  file: replica/salvage.go
  text: 'case !r.needsSalvage(target):'
  replacement: 'case true:'
  package: incident
  test: TestFormerCopySalvagesALostBlock
- name: salvage_quarantines_the_rest
  file: replica/salvage.go
  text: 'if r.needsSalvage(salvaged) {'
  replacement: 'if false {'
  package: incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: salvage_requires_position
  file: transfer/salvage.go
  text: 'return r.Entries[:index+1], index >= 0'
  replacement: 'return r.Entries, index >= -1'
  package: incident
  test: TestUnprovenCopyOfALostBlockIsQuarantined
- name: salvage_requires_known_position
  file: transfer/salvage.go
  text: 'through.Decree == 0 ||'
  replacement: ''
  package: transfer
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_requires_digest
  file: transfer/salvage.go
  text: 'entry.Position() == through'
  replacement: 'entry.Decree == through.Decree'
  package: transfer
  test: TestSalvageRefusesAnUnprovenCopy
- name: salvage_after_approval
  file: transfer/salvage.go
  text: 'len(r.Base.ListMissedApprovals(r.Target)) > 0'
  replacement: 'false'
  package: transfer
  test: TestSalvageDoesNotRestoreApprovedKeys
- name: salvage_fails_at_own_gap
  file: table/merge.go
  text: 'failsAtGaps: true'
  replacement: 'failsAtGaps: false'
  package: transfer
  test: TestSalvageKeepsAGapThatTheOlderCopyHasToo
- name: salvage_after_dropped_tombstone
  file: table/merge.go
  text: 'm.keys.lower <= string(lost.Keys.Start)'
  replacement: 'true'
  package: table
  test: TestGapBehindAMergeTakesItsPosition
- name: hold_back_after_approval
  file: replica/salvage.go
  text: '!r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest)'
  replacement: '!r.addsLostBlocks(manifest)'
  package: incident
  test: TestHoldingBackDoesNotUndoAnApproval
- name: surplus_copy_follows_while_blocks_are_lost
  file: meta/plan_open.go
  text: 'memberCount < proto.ReplicaCount || hasLostBlocks'
  replacement: 'memberCount < proto.ReplicaCount'
  package: incident
  test: TestReplacedCopySalvagesALostBlock
- name: new_leader_waits_before_retiring
  file: meta/plan_open.go
  text: 'event == nil && l.isKnownWhole(record)'
  replacement: 'event == nil'
  package: incident
  test: TestReplacedCopySalvagesALostBlock
- name: scrub_covers_offers
  file: replica/tables.go
  text: 'for _, pending := range r.listPendingManifests() {'
  replacement: 'for _, pending := range r.listPendingManifests()[:len(r.tables.installs)] {'
  package: incident
  test: TestScrubFindsDamageInAnOfferedTable
- name: export_skips_lost_blocks
  file: node/quarantine.go
  text: 'table.HideLostBlocks(truncation.Manifest, lost)'
  replacement: 'truncation.Manifest'
  package: incident
  test: TestQuarantineExportOmitsLostBlocks
- name: quarantine_after_approval
  file: replica/salvage.go
  text: '(r.addsLostBlocks(manifest) || r.hasMissedApproval(manifest))'
  replacement: 'r.addsLostBlocks(manifest)'
  package: incident
  test: TestCopyOfAnApprovedBlockIsQuarantined
- name: verify_files_of_earlier_run
  file: replica/storage.go
  text: 'r.env.Tables.MarkUnverified(r.partition, r.log.manifest)'
  replacement: ''
  package: incident
  test: TestRestartBeforeTheHandoffKeepsTheLastCopy
- name: store_damaged_files
  file: replica/storage.go
  text: 'DamagedFiles: r.tables.damage.files,'
  replacement: ''
  package: incident
  test: TestReplacedCopySurvivesARestartOfTheMembers
- name: hold_back_only_without_further_damage
  file: replica/salvage.go
  text: 'return !hasFurtherBlocks('
  replacement: 'return r.primary != nil || !hasFurtherBlocks('
  package: incident
  test: TestHoldingBackWithAnUndetectedBadBlock
- name: export_marks_damaged_entries
  file: replica/replica.go
  text: ', Damaged: slices.Clone(r.log.damaged)'
  replacement: ''
  package: incident
  test: TestQuarantineExportMarksDamagedEntries
- name: no_service_behind_an_approval
  file: replica/writes.go
  text: 'case r.isBehindApproval():'
  replacement: 'case false:'
  package: incident
  test: TestPendingInstallDoesNotUndoAnApproval
- name: salvage_waits_for_own_damage
  file: replica/salvage.go
  text: 'case r.tables.damage.isStale:'
  replacement: 'case false:'
  package: incident
  test: TestRestartAroundAnApprovalQuarantinesNothing
- name: no_flush_behind_an_approval
  file: replica/checkpoint.go
  text: ' || r.isBehindApproval()'
  replacement: ''
  package: incident
  test: TestPendingInstallDoesNotUndoAnApproval
