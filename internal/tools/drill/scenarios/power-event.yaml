# Over half of the racks lose power under load, and return in waves.
version: 1
cluster: {nodes: 40, racks: 8, partitions: 4800}
load: {rate: 10000, keys: 100000}
timeout: 2m
steps:
  - fill: {}
  - phase: before
  - sleep: 3s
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
