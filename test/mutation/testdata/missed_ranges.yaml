- name: interrupted_run_forgets_its_missed_pages
  file: kv/table_reads.go
  text: 'if len(r.missedPages) > 0 {'
  replacement: 'if false {'
  package: kv
  test: TestRangeThatAnInterruptedRunHasMissedIsLoaded
- name: run_that_has_missed_is_bounded
  file: kv/source.go
  text: 's.discardedCount > maxDiscardedCount ||'
  replacement: ''
  package: kv
  test: TestRunThatHasMissedVisitsABoundedNumberOfElements
- name: last_load_omits_replaced_elements
  file: kv/table_reads.go
  text: 'if p.omittedNames[string(name)] {'
  replacement: 'if false {'
  package: kv
  test: TestLoadOmitsTheElementsThatTheLogDeletes
- name: omitted_elements_belong_to_one_index
  file: kv/source.go
  text: 's.reads.dropOutdatedPages(older)'
  replacement: ''
  package: kv
  test: TestLoadOmitsTheElementsThatTheLogDeletes
- name: refused_watch_discards_a_pipelined_transaction
  file: network/resp/transaction.go
  text: 'c.parser.reader.Buffered() == 0 && c.client.countUnreadBytes() == 0'
  replacement: 'true'
  package: network/resp
  test: TestRefusedWatchDiscardsTheTransactionThatWasSentWithIt
- name: leaderless_router_probes_a_slow_node
  file: network/router/leaderless.go
  text: 's.router.probeSilentNodes(clock.Now())'
  replacement: ''
  package: network/router
  test: TestNodeThatDelaysAReadIsProbedWithoutALeader
- name: unread_replies_are_no_unanswered_commands
  file: network/resp/pipeline.go
  text: '+p.writingBytes)'
  replacement: ')'
  package: network/resp
  test: TestUnreadRepliesAreNoUnansweredCommands
