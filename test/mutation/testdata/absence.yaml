- name: absence_outlasts_the_leader
  file: node/health.go
  text: 'report.Absences = n.health.check.Absences'
  replacement: ''
  package: testing/incident
  test: TestWaitForAReplacementContinuesAcrossLeaders
- name: absence_ends_with_a_return
  file: meta/absence.go
  text: 'reporter.absence = inheritedAbsence{hasEnded: true}'
  replacement: ''
  package: testing/incident
  test: TestWaitForAReplacementRestartsAfterTheNodeHasReturned
- name: absence_of_an_earlier_run
  file: meta/absence.go
  text: ' || l.state.GetNode(absence.Node).Index > reporter.applied'
  replacement: ''
  package: testing/incident
  test: TestWaitForAReplacementIgnoresTheAbsenceOfAnEarlierRun
