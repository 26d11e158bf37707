# A lease outlasts a stopped monotonic clock, or a proven rebuild (row 2109, partly open)

**Found by** a review of the stated limits, from reading the code. The simulation then showed both parts.

**Symptom.** A primary was paused with its monotonic clock, as a hypervisor can do, and replaced. When it resumed, it served an overwritten value.
And a proven `meta rebuild` didn't wait for the lease of a node that answered with an empty disk, although its former machine may have been running.

**Cause.** The lease counted only `CLOCK_BOOTTIME`. The rebuild counted a node as heard if any disk answered under its name.

**Fix.** A lease must hold on the wall clock too, which guest agents and NTP set after a resumption. The rebuild counts a node as heard only if its registered disk answers.

**Tests.** `TestLeaseEndsByTheWallClockIfTheMonotonicOneHasStopped`, `TestProvenRebuildOutlastsTheLeaseOfAReplacedMachine`.

**Cost.** One reading of the wall clock for each check of the lease. After a step ahead of its wall clock, a primary asks its backups before each read, and a lone reader refuses, until the next renewal.
A proven rebuild waits one lease for one replaced disk, and the isolation timeout for more.

**Open.** `TestPrimaryWhoseClocksHaveAllStopped` is the expected failure. The isolation timeout still uses only the monotonic clock, so that one wrong wall clock can't end a node's service in a metadata outage.

## No fix exists without a round trip for each read

Take a run in which a primary answers a read without waiting for a message that it has caused after the read arrived. Stop its machine and its clocks just before the read arrives.
A successor must take over, since the machine may be dead, and it overwrites the key. Resume the machine, deliver the read, and delay every new message.
The primary has the same state, clock readings and messages as in the first run, so it gives the same answer, which is stale now. Neither a margin nor a further clock on that machine changes this.

## The attempt with a round trip

A primary without a lease already confirms each read with its backups. The attempt took that path always, by two conditions in `replica/reads.go`, and the expected failure passed.
Of the other scripts only `TestIncident33EveryEarlierLeaseIsWaitedOut` failed, which requires that an isolated primary reads during its lease.

Three nodes on one machine, without TLS, at a load average of about 100 on 32 cores. The first four rows are three alternating runs of `valkey-benchmark -t get`, and the others one run.

| Measure | With the lease | With a round trip |
| --- | --- | --- |
| One client, median latency | 0.14 to 0.17 ms | 0.23 to 0.26 ms |
| One client, CPU time of the nodes for a read | 148 to 172 µs | 249 to 287 µs |
| 50 clients, reads a second | 14,100 to 16,300 | 9,400 to 13,200 |
| 50 clients, CPU time for a read | 73 to 81 µs | 100 to 119 µs |
| Keys of 30 whose reads stall for over 0.25 s when one node is paused | 12 | 30 |
| Median read of a key that two clients write, with syncs of 100 ms | 0.1 ms | 396 ms |

The last row is inherent in that path: a read without a lease must follow the commit of its key's last entry, which a lone reader may already show.
The attempt was not kept. It makes every slow disk or backup, which are faults of the model, stall reads, to exclude one that is outside it.
It was also incomplete: a lone reader has no backups, and would need a round trip to the metadata leader for each read.

## The attempt without the barrier

A second attempt confirmed each read of a primary with its backups, but under a lease did not wait for the commit of the key's last entry. A backup echoes a check without a sync.
One run each on three real nodes with a lease of 1.2 s, at a load average of about 300:

| Measure | With the lease | Without the barrier | With it |
| --- | --- | --- | --- |
| Median read of a key that eight clients write, with syncs of 100 ms | 1.1 ms | 3.3 ms | 391 ms |
| Slowest read while one backup is paused | 31 ms | 992 ms | 1,205 ms |
| Reads that four clients complete in 15 s, beside writes of 1 MiB, with backups on links of 2 MB/s | 2,207 | 139 | 120 |

No broken promise was found: the random schedules passed, and on real processes 2 of 9 nodes still served all reads without a confirmation quorum. It was not kept, for these reasons:

- It does not end the stale reads. `TestPrimaryWhoseClocksHaveAllStopped` passed, but `TestLoneReaderWhoseClocksHaveAllStopped` still showed one. And a primary whose lease only seems valid needs the barrier too.
- Six tests require that a read under a lease needs no backup: `TestIncident33EveryEarlierLeaseIsWaitedOut`, `TestReadSeesNoUncommittedWrite`, `TestRequestsIndexALongLogInSeveralIterations`,
  `TestBurstOfTransactionsYieldsTheEventLoop`, `TestWriteThatWouldTimeOutInTheQueueIsRefusedAtOnce` and `FuzzHandleRequests`.

A whole fix needs the barrier, and a round trip to the metadata leader for each read of a lone reader. That last part was not built.
