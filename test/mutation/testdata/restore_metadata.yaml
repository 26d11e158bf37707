- name: rebuild_counts_unheard_nodes
  file: meta/state/restore_record.go
  text: 'len(u.Nodes) >= u.Quorum || '
  replacement: ''
  package: testing/incident
  test: TestIncident59GoneNodesMayHoldALaterHistory
- name: rebuild_reads_relocations
  file: meta/state/restore_record.go
  text: '|| isRelocated ||'
  replacement: '|| isRelocated && false ||'
  package: testing/incident
  test: TestIncident59GoneNodesMayHoldALaterHistory
- name: rebuild_needs_every_copy
  file: meta/state/restore_record.go
  text: 'return slices.Contains(u.Nodes, holder.Node)'
  replacement: 'return false'
  package: testing/incident
  test: TestIncident59WronglyNamedNodeIsAWitnessAgain
- name: rebuild_counts_empty_nodes
  file: meta/restore_metadata.go
  text: 'isNamed && isWholeDisk(dumps[index], definition)'
  replacement: 'isNamed && dumps[index] != nil'
  package: testing/incident
  test: TestIncident59EmptyNodesCountAsUnheard
- name: rebuild_waits_for_the_operators_file
  file: meta/restore_metadata.go
  text: 'slices.Concat(request.Listed, connected)'
  replacement: 'connected'
  package: testing/incident
  test: TestIncident59RebuildWaitsForTheNodesOfEveryFile
- name: rebuild_waits_for_the_members_file
  file: meta/restore_metadata.go
  text: 'range l.file.Nodes {'
  replacement: 'range l.file.Nodes[:0] {'
  package: testing/incident
  test: TestIncident59RebuildWaitsForTheNodesOfEveryFile
- name: rebuild_skips_unheard_terms
  file: meta/restore_metadata.go
  text: 'state.TermOffset = skipUnheardTerms(state.TermOffset, l.driver.GetWallTime())'
  replacement: ''
  package: testing/incident
  test: TestIncident59ApprovalAfterARebuildVoidsTheHistoryOfGoneNodes
- name: returned_disk_supplies_later_records
  file: meta/restore_returned_disk.go
  text: 'next = metastate.AdoptLaterRecord(next, record, unheard)'
  replacement: ''
  package: testing/incident
  test: TestIncident59WronglyNamedNodesBringTheLaterHistory
- name: relocation_precedes_opening
  file: meta/planner/5_open.go
  text: '!p.requestRelocation(next, members...)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident59LowerQuorumNeedsTheFormerOne
- name: relocation_precedes_lone_reader
  file: meta/planner/4_assemble.go
  text: '!p.requestRelocation(record, successor)'
  replacement: 'false'
  package: testing/incident
  test: TestIncident59LoneReaderFollowsItsRelocation
- name: relocation_needs_a_quorum
  file: meta/relocation.go
  text: 'return syncedCount >= l.getRequiredSyncCount() &&'
  replacement: 'return syncedCount >= 0 &&'
  package: testing/incident
  test: TestIncident59RelocationWaitsForAQuorumOfNodes
- name: lower_relocation_quorum_needs_the_former
  file: meta/relocation.go
  text: 'if quorum < stored.RelocationQuorum {'
  replacement: 'if false {'
  package: testing/incident
  test: TestIncident59LowerQuorumNeedsTheFormerOne
- name: rebuild_takes_the_lowest_quorum
  file: meta/restore_metadata.go
  text: 'quorum = min(quorum, dump.Definition.GetRelocationQuorum())'
  replacement: 'continue'
  package: testing/incident
  test: TestRestoredDefinitionHidesNoRelocation
- name: returned_disk_supplies_known_runs
  file: meta/state/restore_record.go
  text: 'slices.Concat(u.KnownRuns, returned.KnownRuns)'
  replacement: 'u.KnownRuns'
  package: testing/incident
  test: TestReturnedImageLacksTheRunThatAnEarlierReturnedDiskKnew
- name: rebuild_terms_follow_the_clock
  file: meta/restore_terms.go
  text: 'return clockTerm'
  replacement: 'return minOffset'
  package: testing/incident
  test: TestSecondRebuildWithoutAWitnessOfTheFirst
- name: rebuild_terms_ahead_of_the_clock_differ
  file: meta/restore_terms.go
  text: ' + (clockTerm-minOffset)%unknownTermLead'
  replacement: ''
  package: testing/incident
  test: TestSecondRebuildWithoutAWitnessOfTheFirst
