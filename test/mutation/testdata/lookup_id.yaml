- name: lookup_reads_the_tables_again
  file: storage/scrub/verifier.go
  text: 'if len(lookup.pending) == 0 {'
  replacement: 'if len(known[0].pending) == 0 {'
  package: testing/incident
  test: TestNoAnswerOfAKeyLookupOmitsABadBlock
- name: lookup_awaits_its_own_reads
  file: meta/diagnosis/table_check.go
  text: 'case lookupID != 0 &&'
  replacement: 'case false &&'
  package: testing/incident
  test: TestNoAnswerOfAKeyLookupOmitsABadBlock
