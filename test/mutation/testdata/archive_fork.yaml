# Guards against a second history, in the archive or on a node that a rebuild has heard.
- name: fork_marker_is_a_gap
  file: operator/archives/survey.go
  text: 'index.IsForked()'
  replacement: 'false'
  package: testing/incident
  test: TestApprovalWithoutTheArchiveContinuesBelowItsBallots
- name: audit_fails_below_an_archived_ballot
  file: storage/archive/audit.go
  text: 'checkListedBallots(index.current.Load().objects, record.Partition, writer.Ballot)'
  replacement: 'nil'
  package: testing/incident
  test: TestServerOfAnEarlierServiceMarksTheArchiveAsForked
- name: fork_marker_needs_a_lease
  file: node/archiver/record.go
  text: 's.conflictAt+maxLease && a.env.HasLease()'
  replacement: 's.conflictAt+maxLease'
  package: testing/incident
  test: TestDeposedPrimaryWithAFastClockStoresNoForkMarker
- name: archive_with_a_higher_term_is_no_survivor
  file: meta/archive_evidence.go
  text: 'uint64(archived.Ballot/model.BallotsPerTerm) > l.term+l.state.TermOffset'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveOfAnotherHistoryIsNoSurvivor
- name: rebuild_adopts_no_other_archived_history
  file: meta/archive_evidence.go
  text: 'return hasWritesAfterRebuild &&'
  replacement: 'return false && hasWritesAfterRebuild &&'
  package: testing/incident
  test: TestRebuildWithSlowClocksAdoptsNoArchiveOfAnotherHistory
- name: skipped_terms_are_at_risk
  file: operator/triage/keys.go
  text: 'model.ContainsBallot(history.SkippedTerms, receipt.Ballot)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuiltClusterMatchesWritesOfALaterRestore
- name: fork_marker_needs_a_divergent_write
  file: node/archiver/record.go
  text: 'if !hasWriteAfterConflict {'
  replacement: 'if false {'
  package: testing/incident
  test: TestReplacedServiceStoresAForkMarkerOnlyAfterAWrite
- name: write_after_a_conflict_needs_no_clock
  file: node/archiver/record.go
  text: 'if !hasWriteAfterConflict {'
  replacement: 'if true {'
  package: testing/incident
  test: TestReplacedServiceStoresAForkMarkerOnlyAfterAWrite
- name: archived_approval_covers_no_later_write
  file: meta/archive_evidence.go
  text: 'l.state.Unheard.HasEntryAfterApproval(archived, record)'
  replacement: 'false'
  package: testing/incident
  test: TestRebuildKeepsWritesThatFollowAnArchivedApproval
