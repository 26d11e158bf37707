# One node of six is paused for 2 s in every 3. Compare the write p99 of the phases healthy and evicted.
version: 1
cluster: {nodes: 6, racks: 3, partitions: 60}
load: {rate: 5000, keys: 100000}
steps:
  - sleep: 2s
  - phase: healthy
  - sleep: 5s
  - phase: detection
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - phase: evicted
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - pause: [n0]
  - sleep: 2s
  - resume: [n0]
  - sleep: 1s
  - phase: return
  - wait: healthy
