# Guards of a restored metadata service and of its rebuild.
- name: renewal_awaits_contradictions
  file: meta/lease.go
  text: 'if l.awaitsContradiction() {'
  replacement: 'if false {'
  package: testing/incident
  test: TestRestoredLeaderRenewsNoLeaseBeforeTheNodesCanContradictIt
- name: rebuilt_report_covers_lost_seals
  file: meta/recovery/loss.go
  text: 'l.coverLostSeals(decision)'
  replacement: ''
  package: testing/incident
  test: TestReportAfterARebuildCoversTheDecreesThatALostSealHasReused
- name: granted_run_joins_two_records
  file: meta/restore_branches.go
  text: ' || held.isKnownTo(later.record, copies)'
  replacement: ''
  package: testing/incident
  test: TestRebuildFindsNoSecondBranchInAMemberThatLacksItsNewRecord
- name: rebuild_asks_later_connections
  file: meta/session.go
  text: 'l.dumps != nil && connection.ID >'
  replacement: 'false && connection.ID >'
  package: testing/incident
  test: TestLeaderCrashChangesNoAnswerAndNoRecord
- name: resent_rebuild_gets_its_result
  file: meta/restore_metadata.go
  text: ' && request.WasHalted'
  replacement: ' && false'
  package: testing/incident
  test: TestLeaderCrashChangesNoAnswerAndNoRecord
- name: later_entry_excuses_a_forgotten_run
  file: meta/restore_images.go
  text: 'dump.Newest.Term <= l.state.TermOffset || '
  replacement: 'true || '
  package: testing/incident
  test: TestRebuildHearsADiskWhoseLaterRegistrationsWereLost
- name: rebuilt_limit_exceeds_earlier_rebuilds
  file: meta/restore_terms.go
  text: 'model.Decree(scaleTermOffset(state.TermOffset))'
  replacement: 'model.Decree(unknownTermLead)'
  package: testing/incident
  test: TestSecondRebuildReportsTheDecreesAboveTheFirstApproval
- name: report_covers_the_ballots_of_an_unseen_rebuild
  file: api/loss.go
  text: 'ballot < own.First || ballot > own.Last'
  replacement: 'ballot < own.First'
  package: testing/incident
  test: TestReportCoversAnUnseenRebuildWithHigherTerms
- name: archived_term_halts_a_rebuilt_service
  file: meta/restore_terms.go
  text: 'term > l.term+l.state.TermOffset'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveWithHigherTermsCallsForAnotherRebuild
- name: next_rebuild_exceeds_the_archived_term
  file: meta/restore_terms.go
  text: 'TermOffset: term,'
  replacement: ''
  package: testing/incident
  test: TestArchiveWithHigherTermsCallsForAnotherRebuild
