# Three of five racks fail under load, and two never return. Against 10 Gbit/s, 10 GB and one hour, the bandwidth
# is scaled by 1/100, the partition size by 1/6000 and the deadline by 1/60.
version: 1
cluster: {nodes: 15, racks: 5, partitions: 480, settings: {log_size: 32MiB}}
load: {rate: 8000, keys: 50000}
timeout: 10m
steps:
  - fill: {}
  - preload: {partition_size: 1667KB}
  - checkpoint: {}
  - pause_rebuild: {}
  - power_cut: {targets: [r0, r1], torn: true}
  - kill: [r2]
  - sleep: 2s
  - start: {targets: [r2]}
  - decommission: [r0, r1]
  - sleep: 3s
  - rebuild: {bandwidth: 12.5MB, deadline: 1m, baseline: 10s}
  - wait: healthy
  - scrub: {}
