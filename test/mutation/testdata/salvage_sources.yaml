- name: replaced_item_keeps_an_empty_checkpoint
  file: node/replica/replica.go
  text: ' || truncation.Replaced && source.getBase() > 0'
  replacement: ''
  package: testing/incident
  test: TestCopyWithAnEmptyCheckpointSalvages
- name: own_salvage_precedes_damaged
  file: node/replica/reads.go
  text: 'if r.awaitsOwnSalvage() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestPrimaryThatCanSalvageABlockItselfAnswersNoDamaged
- name: replaced_checkpoint_answers_no_damaged
  file: node/replica/reads.go
  text: 'manifest != r.log.manifest'
  replacement: 'false'
  package: node/replica
  test: TestLostBlockOfAReplacedCheckpointIsNoDamage
