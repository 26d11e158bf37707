# One rack falls behind, and then three others are destroyed. Each loss report is approved, and compared with the receipts.
version: 1
cluster: {nodes: 18, racks: 6, partitions: 1200, settings: {isolation_timeout: 8s}}
load: {rate: 5000, keys: 50000}
timeout: 2m
steps:
  - fill: {}
  - phase: before
  - sleep: 6s
  - kill: [r3]
  - sleep: 6s
  - phase: destroyed
  - power_cut: {targets: [r0, r1, r2]}
  - wipe: [r0, r1, r2]
  - start: {targets: [stopped]}
  - approve_losses: {}
  - wait: healthy
  - phase: after
  - sleep: 1s
