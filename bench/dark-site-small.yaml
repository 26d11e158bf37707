# The shape of the drill dark-site in 80 s and 1 GB, without bad sectors.
version: 1
seed: 1
tls: true
cluster: {nodes: 15, racks: 6, zones: 3, partitions: 300}
load: {rate: 2000, keys: 30000, read_share: 0.1, value_size: 1024}
timeout: 2m
steps:
  - fill: {}
  - preload: {partition_size: 1MB, sigma: 0.5, value_size: 16384}
  - checkpoint: {}
  - sleep: 4s
  - phase: before
  - sleep: 5s
  - phase: outage
  - outage: {targets: [all], duration: 12s, bandwidth: 25MB}
  - power_return: {spread: 2s, late_share: 0.13, late_after: 24s, gone_share: 0.13, decide_after: 30s, resend_factor: 3}
