- name: indexes_share_a_budget
  file: kv/index_budget.go
  text: 'limit := maxIndexedCount - e.indexes.usedCount'
  replacement: 'limit := maxIndexedCount'
  package: kv
  test: TestFirstPlainReadOfALongLog
- name: receipts_are_indexed_in_steps
  file: node/replica/retries.go
  text: 'return request.Retry == nil || !r.isServing() ||'
  replacement: 'return request != nil || !r.isServing() ||'
  package: node/replica
  test: TestRequestsIndexALongLogInSeveralIterations
