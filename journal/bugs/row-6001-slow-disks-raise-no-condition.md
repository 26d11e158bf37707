# Equally slow disks fail every write, and raise no condition (row 6001)

**Found by** an independent test of monitoring, on real processes.

**Symptom.** With syncs of 2.5 to 6 s on every node, no write succeeded. `status` counted every partition as healthy and had no condition, and no rule of `deploy/alerts.yml` paged.

**Cause.** No node is slower than its peers, so none is impaired, and each sync ends before it counts as a stall. Nothing used the absolute time of a sync.

**Partial fix.** The rule `SalvorDisksStallWrites` pages if the syncs of two nodes take over 1 s on average. With a real Prometheus and four real nodes it fired after 37 s (2.5 s a sync)
and 41 s (6 s), and not within 90 s for one slow node. The tests check only that its metrics exist.

**Open.** `status` still has no condition. The heartbeat lacks the time of a sync, and a node's own alarm is critical, also if it is the only slow one. A condition was not built.

**Test.** `TestStatusReportsDisksThatFailEveryWrite` is an expected failure.
