# A disk that stalls now and then

**Problem.** With one disk of nine stalled for 2 s of every 8, the cluster's write p99 stayed at 1.9 s. The delay rule needs a slow median in five seconds of eight, and a primary drops a backup only after 3 s.

**Design** (34e2ddcd, `meta/detector/stall.go`). A verdict within 5 s must follow the first stall, so one wait of 1.5 s for a sync suffices. Each condition excludes another cause:

| Condition | Excludes |
| --- | --- |
| The node's heartbeats were on time throughout | A pause of the process or its machine |
| Two other nodes have just synced eight times as fast, no more than an eighth of the nodes were slow in 3 s, and the stall is eight times the noise | Shared storage, an overload, an idle cluster |
| The reported wait is under 3 s | A stalled table read, which needs the peers' reads for comparison |
| The node logged entries in three of the last eight seconds | An idle node, whose stall delays almost nothing |

The first hold-down is doubled to 11 s. The usual 6 s would end just before the next stall.

**Result**, one run of nine real processes at 1,000 writes/s: the write p99 of the seven cycles was 1,778, 11, 10, 15, 10, 16 and 10 ms. In the simulation the node has no role 5 s after the stall begins.

| Option, on paper | Why it lost |
| --- | --- |
| Blame at the second stall in 30 s, as for pauses | 10 s at the least |
| Fewer slow windows in the delay rule | Four of six gave 13 false verdicts in an [overload](node-health.md#what-failed) |

**What failed.** Without the condition on load, two incidents with a single write to an idle node had it evicted. **What remains.** Repeated stalls under 1.5 s blame nobody, and a steadily slow node still takes 6 s.
The rule was not run in an overload of separate machines.

**Cost (row 7053, open).** An independent test stalled one sync for 2 s while another node restarted. The four partitions that both had got new copies, since the hold-down of 11 s exceeds
`replace_lone_after`, and a copy on an impaired node does not count as working. e2314da2 made none.
