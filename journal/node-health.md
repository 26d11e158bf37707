# Node health: one verdict for partial failures

The leader knew only whether heartbeats arrived. A primary that was cut off while idle was never replaced, one 500 ms disk
raised the whole cluster's write p99 to seconds, and `status` said healthy. Two special cases covered parts of this:
`checkAfterSilence` made backups answer once after traffic stopped, and `avoidPrimary` lasted for one opening of one partition.

## Choice

Nodes observe and the leader judges. [The rules](../docs/design/architecture.md#failure-detection) are in `meta/detector`.
These alternatives were rejected on paper, and not built:

| Alternative | Reason |
| --- | --- |
| Blame the target of a slow request | A primary is slow when its backup is. An overdue request now only triggers probes, which wait for no third node |
| Probe every peer at every tick | Modelled: 400 nodes with 20 peers send 160,000 messages a second. One peer every 200 ms costs 4,000 |
| Clear a node once nobody complains | A node without roles has no load, so it would always look well. It pads its probes to 32 KiB and syncs its log instead |
| Store verdicts in Raft | They affect only availability. The node repeats its verdict, and a new leader adopts it |

## Results

`bench/{slow-disk,slow-link,pauses}.yaml`, one run each, on tmpfs of a shared machine. Write p99 in ms:

| Fault | Before | First 10 s (pauses: 9) | Afterwards, with the fault |
| --- | --- | --- | --- |
| 500 ms disk | 19 | 2,294 | 34 |
| 200 kB/s link | 19 | 4,751 | 27 |
| Paused for 2 s in 3 | 21 | 369 | 37 |

Seconds for 60 writes through n1 of three local nodes, from the cut of n0. All succeeded. One or two runs each:

| `isolate` | Lease 400 ms | Lease 3 s |
| --- | --- | --- |
| `n0 --from nodes` | 0.9-1.0 | 3.9 |
| `n1 n2 --from n0 --one-way` | 0.9-1.1 | 3.9 |
| `n1 n2 metas --from n0 --one-way` | 1.9 | 7.3 |
| `n0 --one-way` | 0.5-0.6 | 3.0 |

The third takes over two leases, because the leader renews the lease until it finds the fault, and cannot know that the renewals are lost.
Hence the RESP timeout of three leases.

## What failed

- **The median does not show an overload.** The first rule was eight times the median in four seconds of six. On 40 machines
  under a saturating load it gave 13 verdicts in 55 s, on 11 nodes. The rule now also asks for four times the recent peaks of the other
  nodes, and an acknowledgement ends a silence. The two changes were not measured separately.
- **A hot key looks like a slow link.** With 3 MB/s links and a quarter of the writes on one key, a node was blamed for a
  40 ms round trip. Nodes now report their logged bytes. A rerun on a heavily loaded machine still gave one false verdict of another
  kind: a single silent link.
- **Two impaired replicas.** The opening removed every impaired backup, as it had removed the one `avoidPrimary`. The random simulation
  found a write set of one member (fixed in 4193b2d).

## The slowest machines of an overload

At 400 machines, 16 nodes were impaired, and several were blamed in turn for their disk and their link. Forty machines at 860,000
writes/s reproduced it: four verdicts for a slow link in 25 s. The leader's reports were recorded, and replayed through the detector.

The four had round trips of 270 to 460 ms and waited about 90 ms for syncs, while the median node stayed near 20 ms. So the rule for
noise saw no overload. But a slow disk delays no probe, and a slow link no sync: both rise only in a queue for the CPU. Such a node is now
exempt. The replay gave the same four verdicts before, and none after. On another set, 65 s of overload gave none.

The exemption first reached up to 1 s, as in that run. Then one machine that also ran four metadata leaders kept its roles at 390,000
writes/s, and the p99 was 2.1 s, against 0.16 s where the old rule evicted it. It now ends at 500 ms, which only the replay has checked.

Three further changes have tests, but no measured gain of their own:

- The delay that must exceed the noise is the one that five windows reached, not the newest.
- The end of the highest lateness also forgot the lower ones after it. Each second now keeps its own.
- A node that alone has been late gets that lateness as a grace period. One of the two that were declared down at 400 machines had been slow just before.

A node could also block its own heartbeats for a whole garbage collection (`cycle-period.md`). And 4 of about 100 clean stops on tmpfs were
counted as down, apparently because the process exited before its last heartbeat was written. It now waits, and 40 stops gave none.

Even before these changes, bursts of up to 160 spinning threads on the one or two cores of three local clusters gave no verdict in two
minutes. They did cause 4 to 9 elections each, and `UNAVAILABLE` for up to 1% of the requests while no leader was known.

## Limits

When only the link between two nodes fails, one of them loses its roles. If that is the node through which a RESP client
writes, the client still cannot reach the other's partitions. The alarm names both nodes.

Until `upgrade finalize` there are no probes. A cut primary is then replaced only after a write has stalled on it for 3 s.

## A slow rack or zone

Over an eighth of the nodes counted as an overload, so a zone with a failing switch or storage kept its roles, and with them a part in every write. Its nodes also set the noise that a verdict must exceed.

A domain now counts as slow if three quarters of its nodes are, and it is a minority. Its nodes are judged one by one as before, but are no reference. Three details:

- The median round trip cannot find the zone, since half of every other node's peers lie in it. A node's shortest round trip does.
- A node counts only if it has been fast under this leader. A distant zone would otherwise lose its copies for good.
- Impaired nodes count towards a mass outage, so the zone's copies are not rebuilt after the first `replace_after`.

`bench/slow-zone.yaml` with TLS on tmpfs and five cores, one run each. Write p99 in ms:

| One zone of three has | Healthy | First 10 s | Afterwards | Afterwards, without the rule |
| --- | --- | --- | --- | --- |
| Disks with 200 ms | 27 | 803 | 25 | 408 |
| Links of 150 kB/s | 28 | 4,686 | 22 | 4,981, and three quarters fail |
