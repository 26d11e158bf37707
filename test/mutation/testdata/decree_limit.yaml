- name: decree_limit_projects_recent_rate
  file: node/replica/limit.go
  text: 'max(model.MinDecreeLead, t.projectedUse)'
  replacement: 'model.MinDecreeLead'
  package: testing/incident
  test: TestRecentTrafficContinuesWithoutMetadataCommits
