- name: replay_of_some_keys_settles_no_transaction
  file: kv/replay.go
  text: 'isRepeated && hasOmittedKey &&'
  replacement: 'isRepeated && hasOmittedKey && false &&'
  package: test/process
  test: TestPrimaryRefusesEachUnsafeReplay
