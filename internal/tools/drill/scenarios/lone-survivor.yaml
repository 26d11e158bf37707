# Two of three racks are destroyed, and the third has bad table sectors. No key that a report called safe may be lost or unreadable.
# With more racks, remote marks would leave nothing to approve.
version: 1
cluster: {nodes: 3, racks: 3, partitions: 8, settings: {isolation_timeout: 5s, mark_holders: 0}}
load: {rate: 500, keys: 20000}
timeout: 2m
steps:
  - fill: {}
  - checkpoint: {}
  - phase: destroyed
  - power_cut: {targets: [nodes]}
  - wipe: [r1, r2]
  - corrupt: {targets: [r0], sectors: 12, files: table}
  - start: {targets: [stopped]}
  - approve_losses: {until_healthy: true, no_empty_restart: true}
  - wait: healthy
  - scrub: {}
  - phase: after
  - sleep: 1s
