- name: absence_outlasts_the_leader
  file: node/health.go
  text: 'report.Absences, report.AbsencesAt = n.health.check.Absences, n.health.check.AbsencesAt'
  replacement: ''
  package: testing/incident
  test: TestWaitForAReplacementContinuesAcrossLeaders
- name: absence_ends_with_a_return
  file: meta/liveness/absence.go
  text: 'reporter.absence = inheritedAbsence{hasEnded: true}'
  replacement: ''
  package: testing/incident
  test: TestWaitForAReplacementRestartsAfterTheNodeHasReturned
- name: absence_comes_from_the_newest_list
  file: meta/liveness/absence.go
  text: ' || !report.AbsencesAt.IsAfter(t.absencesAt)'
  replacement: ' || report.AbsencesAt.Term == 0'
  package: testing/incident
  test: TestWaitForAReplacementAfterTwoAbsencesOfOneRun
