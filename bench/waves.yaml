# The power event with the nodes returning in three waves.
version: 1
cluster: {nodes: 400, racks: 8, partitions: 48000}
load: {rate: 10000, keys: 100000}
timeout: 2m
steps:
  - phase: before
  - sleep: 8s
  - select: {name: outage, rack_share: 0.5, dead_share: 0.125}
  - phase: outage
  - power_cut: {targets: [outage], torn: true}
  - expect: {min_dead_share: 0.125}
  - probe: {}
  - phase: recovery
  - start: {targets: [outage], waves: 3, gap: 300ms}
  - wait: writable
  - wait: healthy
  - phase: after
  - sleep: 2s
