# Random, overlapping faults from the whole fault model. The seed selects them.
version: 1
cluster:
  nodes: 8
  racks: 4
  zones: 3
  partitions: 48
  # Small sizes put flushes, compactions and log reclamation among the faults.
  settings: {log_size: 32MiB, memory_table_size: 1MiB, archive_retention: 10s}
archive: true
load: {rate: 2500, keys: 2000, read_share: 0.5, delete_share: 0.05, conditional_share: 0.2, timeout: 3s}
steps:
  - fill: {}
  - checkpoint: {}
  - wait: healthy
  - phase: chaos
  - chaos: {rounds: 4}
  - scrub: {}
  - archive: verify
