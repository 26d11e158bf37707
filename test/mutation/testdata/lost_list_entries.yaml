- name: checksum_of_a_list_covers_its_values
  file: model/value_type.go
  text: 'collectionType == TypeList'
  replacement: 'false'
  package: kv/command
  test: TestLostEntryTakesNoOtherItemOfAList
