# One node of six has a 200 kB/s link. Compare the write p99 of the phases healthy and evicted.
version: 1
cluster: {nodes: 6, racks: 3, partitions: 60}
load: {rate: 5000, keys: 100000}
steps:
  - sleep: 2s
  - phase: healthy
  - sleep: 5s
  - phase: detection
  - limit: {targets: [n0], bandwidth: 200KB}
  - sleep: 10s
  - phase: evicted
  - sleep: 10s
  - limit: {targets: [n0]}
  - phase: return
  - wait: healthy
