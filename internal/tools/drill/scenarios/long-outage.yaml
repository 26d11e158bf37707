# Over half of the racks and the metadata leader fall silent for two minutes, on preloaded nodes. They return in waves
# with bad sectors, and one rack never returns.
version: 1
cluster: {nodes: 24, racks: 8, partitions: 960, settings: {log_size: 64MiB}}
load: {rate: 20000, keys: 200000, read_share: 0.1}
timeout: 10m
steps:
  - fill: {}
  - preload: {partition_size: 2MB, sigma: 1}
  - checkpoint: {}
  - phase: before
  - sleep: 8s
  - select: {name: outage, rack_share: 0.5, dead_share: 0.125}
  - phase: outage
  - outage: {targets: [leader, outage], duration: 2m, bandwidth: 12.5MB}
  - bad_sectors: {targets: [outage], log: 1, table: 4}
  - probe: {}
  - phase: recovery
  - start: {targets: [stopped], waves: 3, gap: 5s, except_racks: 1}
  - wait: writable
  - phase: rebuild
  - decommission: [stopped]
  - wait: healthy
  - phase: after
  - scrub: {}
