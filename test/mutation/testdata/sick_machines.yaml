- name: stalled_read_is_a_disk_delay
  file: node/health.go
  text: 'max(report.DiskDelay, n.health.readStall)'
  replacement: 'max(report.DiskDelay, 0)'
  package: testing/incident
  test: TestStalledTableReadCausesAFailover
- name: hung_disk_asks_for_a_reference
  file: node/peer_probes.go
  text: 'case n.needsReference():'
  replacement: 'case false:'
  package: testing/incident
  test: TestHungDiskAfterSlowCommitsIsComparedWithItsPeers
- name: probes_fill_a_packet
  file: node/peer_probes.go
  text: 'probes.largeCount == 0 && len(probes.pending) == 0 ||'
  replacement: ''
  package: testing/incident
  test: TestNodeThatLosesLargePacketsIsImpaired
- name: suspects_send_large_probes
  file: node/peer_probes.go
  text: 'isSuspected && probes.largeCount < suspectProbeCount'
  replacement: 'isSuspected && false'
  package: testing/incident
  test: TestNodeThatLosesLargePacketsIsImpaired
- name: leader_sends_large_heartbeats
  file: meta/consensus/large_packets.go
  text: 'make([]byte, wire.LargePacketSize)'
  replacement: 'make([]byte, wire.LargePacketSize/100)'
  package: meta/consensus
  test: TestLeaderThatLosesLargePacketsHandsOver
- name: corrupt_inode_of_the_log_counts_as_deleted
  file: node/load.go
  text: 'vfs.NewRelocating(n.options.FS)'
  replacement: 'vfs.FS(n.options.FS)'
  package: testing/incident
  test: TestCorruptInodeOfALogFile
- name: peers_of_a_stalled_read_read_a_table
  file: node/peer_probes.go
  text: 'len(probe.Padding) == wire.ReadReferenceSize'
  replacement: 'false'
  package: node
  test: TestStalledReadOfAPeerCausesAReadOfATable
