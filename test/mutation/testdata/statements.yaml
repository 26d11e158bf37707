- name: stored_approval_is_not_refused
  file: meta/lossapproval/approver.go
  text: 'case a.findApproval(partition, token) != nil:'
  replacement: 'case loss == nil && a.findApproval(partition, token) != nil:'
  package: testing/incident
  test: TestStoredApprovalIsNotRefusedBesideANewReport
- name: proposed_approval_is_not_refused
  file: meta/lossapproval/approver.go
  text: ' || a.isApprovalProposed(partition)'
  replacement: ''
  package: testing/incident
  test: TestProposedApprovalIsNotRefused
- name: provisional_status_knows_no_holders
  file: meta/commit/holders.go
  text: 'p.Term == 0 || '
  replacement: ''
  package: testing/incident
  test: TestProvisionalStatusAsksForNoHoldersOfTheLog
- name: running_holder_is_not_to_be_emptied
  file: meta/commit/holders.go
  text: 'return p.GetLiveRun(name) != 0 })'
  replacement: 'return false })'
  package: testing/incident
  test: TestNoConditionAdvisesToEmptyARunningNode
