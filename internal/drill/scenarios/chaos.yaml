# Random, overlapping faults from the whole fault model. The seed selects them.
version: 1
cluster:
  nodes: 8
  racks: 4
  partitions: 48
  # Small sizes put flushes, compactions and log reclamation among the faults.
  settings: {log_size: 32MiB, memory_table_size: 1MiB}
load: {rate: 2000, keys: 2000, read_share: 0.5, delete_share: 0.05, timeout: 3s}
steps:
  - fill: {}
  - checkpoint: {}
  - wait: healthy
  - phase: chaos
  - chaos: {rounds: 4}
  - scrub: {}
