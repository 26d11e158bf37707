# Guards against a second history, in the archive or on a node that a rebuild has heard.
- name: fork_marker_is_a_gap
  file: operator/archives/survey.go
  text: 'index.IsForked()'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveRefusesASecondHistoryWithAnAlarm
- name: audit_fails_below_an_archived_ballot
  file: storage/archive/audit.go
  text: 'checkListedBallots(index.current.Load().objects, record.Partition, writer.Ballot)'
  replacement: 'nil'
  package: testing/incident
  test: TestRestoreGivesTheKeptHistoryAndTheReportCoversTheWritesOfReplacedMembers
- name: fork_marker_needs_a_lease
  file: node/archiver/record.go
  text: 's.conflictAt+maxLease && a.env.HasLease()'
  replacement: 's.conflictAt+maxLease'
  package: testing/incident
  test: TestDeposedPrimaryThatCommitsAfterAConflictStoresNoForkMarker
- name: archive_with_a_higher_term_is_no_survivor
  file: meta/archiveread/coordinator.go
  text: '!c.State.Contains(archived.Revision)'
  replacement: 'false'
  package: testing/incident
  test: TestArchiveOfAnotherHistoryIsNoSurvivor
- name: skipped_terms_are_at_risk
  file: operator/triage/keys.go
  text: 'history.IsOwnBallot(receipt.Ballot)'
  replacement: 'history.FirstBallot <= receipt.Ballot'
  package: testing/incident
  test: TestRebuiltClusterMatchesWritesOfALaterRestore
- name: approval_keeps_the_earlier_proofs
  file: meta/planner/3_seal.go
  text: 'next.ProvenEnds = metastate.AppendProvenEnds(record, seal)'
  replacement: ''
  package: testing/incident
  test: TestCloneThatReachesTheStoreLateIsRefused
- name: proven_rebuild_lacks_an_archived_ballot
  file: storage/archive/clones.go
  text: 'return !lineage.ContainsBallot(ballot)'
  replacement: 'return false'
  package: testing/incident
  test: TestCloneThatReachesTheStoreLateIsRefused
- name: restore_tests_the_key_hash_on_the_keys
  file: storage/archive/key_hash.go
  text: 'keyMap.FindPartition(key) != h.partition'
  replacement: 'false'
  package: testing/incident
  test: TestRestoreRefusesAnArchiveThatHasLostItsKeyHash
