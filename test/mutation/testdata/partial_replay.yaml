- name: replay_of_some_keys_settles_no_transaction
  file: kv/replay.go
  text: 'isRepeated && hasOmittedKey &&'
  replacement: 'isRepeated && hasOmittedKey && false &&'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
- name: replay_remembers_a_merge_after_further_writes
  file: kv/replay.go
  text: 'r.hasMergeBelow(key, incarnation, guard.LostIncarnation)'
  replacement: 'false'
  package: ../test/process
  test: TestPrimaryRefusesEachUnsafeReplay
