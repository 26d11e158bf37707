# A node that has restarted gets its primaries back, 30 s after it has caught up. It is a backup at the watch step.
version: 1
cluster: {nodes: 12, racks: 3, partitions: 120}
load: {rate: 100000, keys: 200000, skew: 0, read_share: 0, delete_share: 0}
steps:
  - stop: [n0]
  - sleep: 1s
  - start: {targets: [n0]}
  - wait: healthy
  - sleep: 28s
  - watch: [n0]
  - phase: handoff
  - sleep: 4s
