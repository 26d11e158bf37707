# The topology, load and fault of the Ceph comparison. Run it with --protocol resp.
version: 1
cluster: {nodes: 24, racks: 8, partitions: 2880}
load: {rate: 1000, keys: 100000, read_share: 0, delete_share: 0}
steps:
  - sleep: 5s
  - kill: [r0, r1, r2, r3, r4]
  - probe: {}
  - phase: recovery
  - start: {targets: [stopped]}
  - wait: writable
  - wait: healthy
