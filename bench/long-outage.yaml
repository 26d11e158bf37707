# The drill long-outage in the steps that 877d2b1 has: partitions of one size, and fixed racks. The errors of the phase
# "outage" other than UNAVAILABLE are the refused writes.
version: 1
cluster: {nodes: 24, racks: 8, partitions: 960, settings: {log_size: 64MiB}}
load: {rate: 20000, keys: 200000, read_share: 0.1}
timeout: 10m
steps:
  - fill: {}
  - preload: {partition_size: 2MB}
  - checkpoint: {}
  - limit: {targets: [nodes], bandwidth: 12.5MB}
  - phase: before
  - sleep: 8s
  - phase: outage
  - isolate: {targets: [m0, r0, r1, r2, r3, r4]}
  - power_cut: {targets: [m0, r0, r1, r2, r3, r4], torn: true}
  - sleep: 2m
  - heal: [all]
  - bad_sectors: {targets: [r0, r1, r2, r3], log: 1, table: 4}
  - probe: {}
  - phase: recovery
  - start: {targets: [m0, r0, r1, r2, r3], waves: 3, gap: 5s}
  - wait: writable
  - phase: rebuild
  - decommission: [r4]
  - wait: healthy
  - phase: after
  - scrub: {}
