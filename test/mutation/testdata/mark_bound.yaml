- name: first_mark_names_every_replica
  file: node/marks/sent_content.go
  text: 'holder.confirmed == 0'
  replacement: 'false'
  package: testing/incident
  test: TestNewHolderKnowsTheLastDecreeOfAnIdlePartition
- name: mark_names_unreleased_replicas
  file: node/mark_host.go
  text: 'return h.releaseQueue'
  replacement: 'return h.releaseQueue[:0]'
  package: testing/incident
  test: TestRunningHolderEndsTheRangeAtTheLastWrite
- name: side_file_keeps_marked_decrees
  file: node/marks/store.go
  text: ', Content: held.content.encodeContent()'
  replacement: ''
  package: testing/incident
  test: TestMarksKeepTheirDecreesThroughAReclamationAndLostMessages
- name: approval_fences_mark_holders
  file: node/marks/held_content.go
  text: ' || survey.IsFence'
  replacement: ''
  package: testing/incident
  test: TestApprovalFencesTheHoldersOfAWriteSetThatIsOnlyCutOff
- name: stale_token_fences_no_mark_holder
  file: meta/diagnosis/surveyor.go
  text: 'false, func(err error) {

    if err != nil || findings[0]'
  replacement: 'true, func(err error) {

    if err != nil || findings[0]'
  package: testing/incident
  test: TestReportFromMarksIsStaleAfterALaterWrite
- name: current_token_fences_the_mark_holders
  file: meta/diagnosis/mark_survey.go
  text: 's.addMarksToSurvey(fenced, true,'
  replacement: 's.addMarksToSurvey(fenced, false,'
  package: testing/incident
  test: TestApprovalFencesTheHoldersOfAWriteSetThatIsOnlyCutOff
- name: diagnosis_fences_no_mark_holder
  file: meta/diagnosis/surveyor.go
  text: 'findings, false, func(err error) { done('
  replacement: 'findings, true, func(err error) { done('
  package: testing/incident
  test: TestApprovalFencesTheHoldersOfAWriteSetThatIsOnlyCutOff
- name: restarted_holder_needs_a_second
  file: meta/diagnosis/mark_survey.go
  text: 'surveys[node].Run == asked.holder.Run'
  replacement: 'true'
  package: testing/incident
  test: TestRestartedHolderEndsNoRangeWithoutASecondOne
- name: mark_bound_needs_the_granted_disk
  file: meta/diagnosis/mark_survey.go
  text: 'return !s.State.HasGeneration(holder.Member)'
  replacement: 'return false'
  package: testing/incident
  test: TestRestoredHolderEndsNoRange
- name: mark_bound_needs_peers
  file: meta/recovery/mark_bound.go
  text: 'slices.Contains(marked.PeerRuns, other.Run)'
  replacement: 'marked.Run != other.Run'
  package: meta/recovery
  test: TestMarkBoundNeedsAHolderThatCannotHaveLied
- name: mark_bound_is_the_highest_decree
  file: meta/recovery/mark_bound.go
  text: 'bound = max(bound, marked.Decree)'
  replacement: 'bound = marked.Decree'
  package: meta/recovery
  test: TestMarkBoundNeedsAHolderThatCannotHaveLied
- name: mark_bound_reaches_the_floor
  file: meta/recovery/mark_bound.go
  text: ' && bound >= d.Floor'
  replacement: ''
  package: meta/recovery
  test: TestMarksNarrowOnlyARangeThatTheyCanProve
- name: rebuilt_record_has_no_mark_bound
  file: meta/recovery/mark_bound.go
  text: ' && !record.Rebuilt'
  replacement: ''
  package: meta/recovery
  test: TestMarksNarrowOnlyARangeThatTheyCanProve
