# Racks restart faster than their replicas catch up, and the stalest copies return first.
version: 1
cluster: {nodes: 12, racks: 6, partitions: 480}
load: {rate: 10000, keys: 20000, read_share: 0.5}
steps:
  - fill: {}
  - phase: before
  - sleep: 2s
  # A rack returns at the moment at which the next goes down.
  - phase: roll
  - roll: {racks_down: 1, gap: 300ms}
  - roll: {racks_down: 3, gap: 700ms}
  - wait: healthy
  # r0 misses more writes than r1, and r1 more than the other racks.
  - phase: outage
  - stop: [r0]
  - sleep: 2s
  - kill: [r1]
  - sleep: 2s
  - power_cut: {targets: [running], torn: true}
  - start: {targets: [r0]}
  - sleep: 2s
  - expect: {min_dead_share: 0.5}
  - probe: {}
  - phase: recovery
  - start: {targets: [stopped], waves: 3, gap: 300ms}
  - wait: writable
  - wait: healthy
  - phase: after
  - sleep: 1s
