- name: lookup_keeps_the_range_of_a_deleted_block
  file: meta/report/events.go
  text: 'slices.DeleteFunc(slices.Clone(approval.Loss.Blocks), record.IsAccepted)'
  replacement: 'slices.Clone(approval.Loss.Blocks)'
  package: testing/incident
  test: TestKeyLookupClearsARepairedBlockAndKeepsADeletedOne
