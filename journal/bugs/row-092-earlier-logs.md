# Two logs from earlier in their runs seal below acknowledged writes (closed later)

**Found by** an independent test of the log. After a power cut, two nodes got back earlier copies of `log/`, and 100 of 200 writes read nil.

**Cause.** After a power cut, only the log shows where a run ended. The metadata leader heard of commits every 5 s, and a log only with
its next entry. So the leader believed the two logs, and the complete copy took its last batch for writes in flight.

**A wrong guess.** The first analysis held that the metadata is equal in both histories, so that no fix exists. That was true only because
nobody told the leader, which outlives a power cut of the nodes.

**Fix.**

- A node reports each commit to the leader ahead of its receipts, within a rate limit, and waits for no answer. The leader uses the report
  as the floor, and saves it when a node of the partition fails. The existing rule then refuses the short logs until the third copy answers.
- With that report, or else within 100 ms, each member logs its committed point. If the leader fails with the nodes, the returning copy therefore stops the partition
  also when only the last batch was lost.

| Alternative | Why it lost |
| --- | --- |
| Report each node's LSN, and disqualify a short log | One lying disk would cost the proof of partitions that lost nothing |
| Bind a log or a mark to its inode | Files that an operator puts back, or copies to a new disk, must stay a witness. A snapshot keeps its inodes |
| Acknowledge only after Raft has stored the commit | The metadata service saves lazily by requirement, and writes must outlast its outages |
| Acknowledge only after every member has logged the commit | A second replicated round for each write. It would only make the late stop certain, and prevent no stale read. Not tried |

**What remains.** The leader knows nothing if it fails with the nodes, before the periodic save, or if the last report did not reach it. Two
restored logs and the metadata then equal those of a power cut at the moment of the copy, after which two witnesses must recover. So
the partition serves until a complete copy returns, unless a mark holder is up. If in addition the power failed before it had logged the first lost
commit, that copy equals one with writes in flight. They go to quarantine, and the partition serves on.

**Tests.** `TestReportedCommitExposesRestoredWitnesses`, `TestLoggedCommitOfTheLastWriteStopsThePartition`, `TestApprovalGivesUpAReportedCommit`,
and five mutants. The first reproduction passes unchanged. The two `TestUndetectableRestore...` mark what remains.

**Cost.** A new message and a new log record, both in cluster version 3. The leader receives at most 100 reports a second from each node,
and 2,000 in all. A write that no other follows at once takes a second frame, of 8 KiB, and its syncs in each log.

On three nodes of an overloaded shared machine, in three alternating runs, one sequential client made 201 to 253 writes/s instead of 276 to 295.
With `salvor load` at 5,000 operations/s, the median write took 3.8 to 5.1 ms instead of 4.1 to 4.8 ms, and the p99 12 to 55 ms instead of 13 to 16 ms.

## No fix is possible for what remains

1. The logs of A and B are copied at time t. A write is acknowledged, the nodes and the metadata leader lose power before the periodic save, and the logs are put back. C stays off.
2. They all lose power at t, and C stays off.

A, B and the metadata service hold the same bytes in both. Execution 2 is an ordinary power event with two complete copies, which must serve. The executions
differ only if each acknowledgement awaits a durable record outside the write set. The metadata service must save lazily. Remote marks are such a record,
but the same two executions exist with the holders off. A second round for each write would make only the later stop certain, and remains untried.
