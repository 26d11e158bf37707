- name: disk_stall_is_blamed
  file: meta/detector/stall.go
  text: 'minStall <= delay'
  replacement: 'false && minStall <= delay'
  package: testing/incident
  test: TestDiskThatStallsNowAndThenLosesItsRolesAtTheFirstStall
- name: disk_stall_needs_a_running_process
  file: meta/detector/stall.go
  text: ' && h.lateAt < now-delay'
  replacement: ''
  package: meta/detector
  test: TestStallsThatBlameNobody
- name: disk_stall_needs_fast_peers
  file: meta/detector/stall.go
  text: ' && fastCount >= max(minFastPeerCount, slowCount+1)'
  replacement: ' && fastCount >= 0'
  package: meta/detector
  test: TestStallsThatBlameNobody
