- name: replaced_item_keeps_an_empty_checkpoint
  file: node/replica/replica.go
  text: ' || truncation.Replaced && source.getBase() > 0'
  replacement: ''
  package: testing/incident
  test: TestCopyWithAnEmptyCheckpointSalvages
