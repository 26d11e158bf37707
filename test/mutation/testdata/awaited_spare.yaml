- name: waiting_commit_shortens_the_spare
  file: storage/wal/space.go
  text: ' && !l.satisfiesWaitingCommit(name.sectorCount)'
  replacement: ''
  package: storage/wal
  test: TestCommitCreatesNoLargerSegmentThanItNeeds
- name: waiting_commit_ends_the_preallocation
  file: storage/wal/space.go
  text: 'isComplete || isAwaited'
  replacement: 'isComplete || isAwaited && false'
  package: storage/wal
  test: TestWaitingCommitEndsThePreallocation
