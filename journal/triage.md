# Triage at 48,000 partitions

## The cost of a diagnosis

With 48,000 dead partitions the leader's answer is 36 MB of JSON, which takes the leader about 0.5 s. The target for
the tool was 1 s and 200 MB. Each row is three runs, alternating with the first row, on a busy 32-core machine.

| Client | `diagnose` | `diagnose --json` |
| --- | --- | --- |
| Decode everything; for JSON, reflect over it and encode again | 1.2 to 1.8 s, 134 to 203 MB | 1.9 to 2.3 s, 226 to 276 MB |
| `encoding/json`, skipping reasons and histories; JSON kept as bytes | 1.5 to 1.9 s, 106 to 111 MB | 1.0 to 1.3 s, 105 MB |
| The whole body in memory, decoded by `go-json-experiment/json`; JSON not scanned | 1.1 to 1.2 s, 126 to 178 MB | 0.9 to 1.1 s, 105 MB |
| Streamed | 0.94 to 1.01 s, 87 MB | 0.56 to 0.61 s, 27 MB |
| Streamed, with the slice allocated once | 0.79 to 0.92 s, 84 MB | |

Skipping fields gained no time: `encoding/json` scans the input once to validate it and again to skip. The second wrong
guess was that parsing was all that remained. With no parsing at all, `--json` still spent 0.4 to 0.7 s in the kernel
while it grew its buffer. Only streaming removed that.

After one earlier recovery the answer has 54 MB, and `diagnose` took 1.09 to 1.19 s: 0.4 s in the leader's loop, 0.35 s of
encoding and 0.5 s of decoding. Streaming the encoding too gained nothing alone (1.13 s). Half of the bytes were drop
histories that the summary skips, so the tool now asks the leader to omit them. A summary computed on the leader would
avoid the document altogether, and was not built.

## The power-on plan

Ranking nodes by the partitions that wait for them was misleading: after a power cut a partition needs two witnesses, so
the top nodes may together prove nothing. The plan is greedy on partitions proven, with partitions advanced as the tie
break. The optimal order contains densest-k-subgraph, and was not attempted.

## The report

One history request per partition is 48,000 round trips. The leader instead counts events by second, kind and rule, in
pages of 50,000 events. A report over 48,000 partitions and 215,000 events took 0.5 s.

## The map

In the order of partition numbers the map is noise, because placement scatters neighbours. It is grouped by state by default.
