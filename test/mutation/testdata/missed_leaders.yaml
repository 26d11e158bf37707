- name: forced_rebuild_leads_the_unheard_ballots
  file: meta/reconstruction/decision.go
  text: 'kept.lineage.Last.BallotBase), forcedLeadershipLead)'
  replacement: 'kept.lineage.Last.BallotBase), 0)'
  package: testing/incident
  test: TestRepeatedRebuildProvesTheCopiesOfAMissedLeaderAfterAnApproval
- name: inserted_ballots_are_omitted_by_approved_partitions
  file: meta/reconstruction/repeated.go
  text: 'len(ballots.Subtract(partition.Record.OmittedBallots)) > 0'
  replacement: 'len(ballots) == 0'
  package: testing/incident
  test: TestNodeOfAMissedLeadershipDoesNotHaltARepeatedRebuild
- name: adopted_record_keeps_omitted_ballots
  file: meta/state/archived_record.go
  text: 'next.OmittedBallots = next.OmittedBallots.AddRange(omitted)'
  replacement: '_ = omitted'
  package: meta/state
  test: TestAdoptedRecordKeepsTheBallotsThatTheArchivedOneOmits
- name: missed_restore_is_not_inserted_after_an_approval
  file: meta/reconstruction/repeated.go
  text: 'return leadership.Kind == model.LeadershipRestore'
  replacement: 'return false'
  package: meta/reconstruction
  test: TestInsertionAfterAnApprovalNeedsOmittedBallotsAndNoRestore
