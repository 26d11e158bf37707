- name: clipped_copy_reports_its_returned_writes
  file: node/replica/clip.go
  text: 'r.ReportReturnedWrites(r.record.IsVoid)'
  replacement: ''
  package: testing/incident
  test: TestWritesOfACopyThatReturnsAfterAForcedRebuildGetAReport
- name: foreign_copy_reports_its_returned_writes
  file: node/lineage.go
  text: 'return record.IsVoid(position) || record.OmittedBallots.Contains(position.Ballot) || !n.lineage.Get().MayHaveIssued(position.Ballot)'
  replacement: 'return false'
  package: testing/incident
  test: TestWritesOfReplacedMembersAfterAnApprovalGetAReport
- name: lookup_since_an_approval_has_its_later_writes
  file: meta/report/events.go
  text: 'if !hasLaterWrite &&'
  replacement: 'if (!hasLaterWrite || true) &&'
  package: testing/incident
  test: TestWritesOfReplacedMembersAfterAnApprovalGetAReport
