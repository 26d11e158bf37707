# Every machine of three zones loses power. They return over 20 s with bad sectors, a tenth of them late and three never,
# while clients resend their backlog.
version: 1
seed: 1
tls: true
cluster: {nodes: 42, racks: 6, zones: 3, partitions: 840}
load: {rate: 20000, keys: 200000, read_share: 0.1}
timeout: 10m
steps:
  - fill: {}
  - preload: {partition_size: 8MB, sigma: 0.5, value_size: 256}
  - checkpoint: {}
  - sleep: 15s
  - phase: before
  - sleep: 8s
  - phase: outage
  - outage: {targets: [all], duration: 1m, bandwidth: 25MB}
  - bad_sectors: {targets: [nodes], log: 1, table: 4}
  - power_return: {spread: 20s, late_share: 0.09, late_after: 1m, gone_share: 0.07, decide_after: 70s, resend_factor: 3}
  - phase: after
  - scrub: {}
