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
