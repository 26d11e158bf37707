- name: unconfirmed_backup_remembers_its_capped_answer
  file: node/replica/follower.go
  text: 'follower.acknowledged = ack.Prepared'
  replacement: 'follower.acknowledged = r.prepared'
  package: testing/incident
  test: TestRepeatedAnswersOfAnUnconfirmedBackupAcknowledgeNothing
- name: missing_catalog_beside_frames_is_a_loss
  file: node/holder/store.go
  text: 'err = s.checkMissingCatalog()'
  replacement: 'err = nil'
  package: node/holder
  test: TestMissingCatalogIsALossOnlyBesideFrames
