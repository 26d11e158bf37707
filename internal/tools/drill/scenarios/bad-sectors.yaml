# Every node loses power under load, and returns with bad sectors in its log and in its tables.
version: 1
cluster: {nodes: 12, racks: 6, partitions: 240}
load: {rate: 5000, keys: 200000}
steps:
  - fill: {}
  - checkpoint: {}
  - phase: before
  - sleep: 3s
  - wait: healthy
  - phase: outage
  - power_cut: {targets: [nodes], torn: true}
  - bad_sectors: {targets: [nodes], log: 4, table: 8}
  - expect: {min_dead_share: 1}
  - probe: {}
  - phase: recovery
  - start: {targets: [nodes]}
  - wait: writable
  - wait: healthy
  - phase: after
  - scrub: {}
  - scrub: {clean: true}
