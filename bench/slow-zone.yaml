# Every disk of one zone of three turns slow. Compare the write p99 of the phases healthy and evicted.
version: 1
cluster: {nodes: 12, racks: 6, zones: 3, partitions: 120}
load: {rate: 2000, keys: 100000}
steps:
  - sleep: 2s
  - phase: healthy
  - sleep: 5s
  - phase: detection
  - limit: {targets: [z1], disk_latency: 200ms}
  - sleep: 10s
  - phase: evicted
  - sleep: 10s
  - limit: {targets: [z1]}
  - phase: return
  - wait: healthy
