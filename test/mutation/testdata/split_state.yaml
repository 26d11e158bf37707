- name: reported_state_omits_unreached_backups
  file: meta/partitions/availability.go
  text: 'if brokenLinks.HasLink(server.Node, member.Node) {'
  replacement: 'if false {'
  package: testing/incident
  test: TestPartitionThatASplitKeepsFromWritingIsNotHealthy
