# One node and the metadata leader freeze under heavy load. Uniform keys keep every partition busy, so its stall is visible.
version: 1
cluster: {nodes: 12, racks: 3, partitions: 120}
load: {rate: 150000, keys: 200000, skew: 0, read_share: 0, delete_share: 0}
steps:
  - sleep: 3s
  - watch: [n0]
  - sleep: 500ms
  - phase: failure
  - pause: [n0, leader]
  - sleep: 3s
