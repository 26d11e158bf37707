# Rebuilds that finish

**Problem.** Rebuilds filled disks, kept useless targets, overloaded the last node of a rack, and left two copies in one rack,
all without an alarm. The leader judged a copy by its node's heartbeats, and balanced only a cluster in which everything was healthy.

| Decision | Alternative, and why not |
| --- | --- |
| A stalled copy keeps its role, and another races it | Revoking it needs a list of nodes to avoid, and discards gigabytes after a false verdict |
| Bytes that the node receives for any copy count as progress | A node serves its copies in turn, so one of 10 GB may rightly wait for minutes |
| A returning copy displaces its replacement | Deleting it makes the balancer copy the partition again. In the simulation, a returning rack now fetches no table |
| A target keeps half of its data and its largest partition free | The former tenth let overwrites fill the disks. A wiped node still needs only a tenth, or a disk that is 70% full could not be refilled |
| At most 1.25 times the mean number of copies, or 1.75 where that satisfies the rack rule | With 1.25 alone, six nodes in three racks would give up the rule after one loss. Without a limit, a rack's last node got 150 copies; it now gets 52, with a mean of 41 |
| A cancelled copy names its files for one epoch, and members verify only those | The leader's own knowledge is not enough: the copy may complete just before it loses its role |
| Zones are in the node's record, reported by heartbeat | Old clients decode the node's address, and an old leader its registration |

## Found by running it

- A new copy on a disk with no free space was not abandoned, since a preallocated log hid the shortage. The leader now reads the free space.
- Six disks, 65% full, one rack away for 40 s: the rebuild stopped correctly. The returning nodes then fetched the successors of all
  their tables at once, filled their disks, and did not rejoin. A catch-up now waits for space, and all 24 partitions were healthy within 13 s.
- A node that was cut off from its peers stayed the second member of 12 partitions until `replace_after`, and 789 requests timed
  out. An impaired member now counts as absent: 5 timed out.
- Nodes that were down for good counted as a mass outage for ever, which made every later replacement wait six times as long.
- A node that died before its next report looked empty, and was replaced after 5 s. Members now count as holding their copies.
- The balancer ran while one rack restarted, overloaded the other rack of its zone, and moved those copies again. It now waits once.

**Cost.** At 1,000 nodes and 120,000 partitions, one admission pass takes at most 20 ms and one balancing 71 ms
(`BenchmarkSchedulerAtTheLargestSize`, on a busy machine). Both stop after 400,000 candidates, because the lease is 400 ms.

**Left.** A replacement that was complete can supply any block, so its deletion still makes three members read the partition.
