# The drill dark-site in three minutes: its nodes, seed, request rate, bad sectors and return schedule, with less data and a shorter outage.
version: 1
seed: 1
tls: true
cluster: {nodes: 42, racks: 6, zones: 3, partitions: 840}
load: {rate: 20000, keys: 100000, read_share: 0.1}
timeout: 1m
steps:
  - fill: {}
  - preload: {partition_size: 2MB, sigma: 0.5, value_size: 16384}
  - checkpoint: {}
  - sleep: 5s
  - phase: before
  - sleep: 8s
  - phase: outage
  - outage: {targets: [all], duration: 20s, bandwidth: 25MB}
  - bad_sectors: {targets: [nodes], log: 1, table: 4}
  - power_return: {spread: 20s, late_share: 0.09, late_after: 1m, gone_share: 0.07, decide_after: 70s, resend_factor: 3}
  - phase: after
  - scrub: {}
