# Second copies at the rate of their source's link

**Problem.** On 400 machines, 194 sources needed 53 s (median) for 18,371 second copies of 5 MB, where their links needed 4 and `replace_lone_after` 5. At full density on 40 machines,
the busiest source sent 67 of its 416 MB/s while it received third copies.

| Cause at the leader | Change |
| --- | --- |
| A pass admitted three copies for each source. Their 582 records counted as a mass recovery, which stopped the next pass for up to a second | A partition with a lone reader and a second copy does not count. A real mass recovery defers only other copies |
| A source got one second of its measured rate, which was 0 at first, and never above what had been admitted | For its first 2 s a link counts as 256 MiB/s, and then as its peak |
| `replace_lone_after` began at the seal, 2 s after the start of a lone witness | It begins with the failure, or with the start or return of the lone node |
| Targets with up to two running copies ranked equally, so the emptiest took all three of a source | Large second copies take the target with the fewest. Small ones count by bytes, since a new peer costs several TLS handshakes |
| The best zone took six copies on each node before another was used | Four |
| A lone source also received and supplied third copies | It takes no part in them. With twice the mean of the lone bytes, it is also the last choice for a second copy |

| Result | Before | After |
| --- | --- | --- |
| Simulated, `TestLoneSourcesUseTheirLinks`: idle share of the busiest source, 5 MB at 160 MB/s | 48% | 4% |
| The same, 10 GB at 2.5 GB/s | 9% | 3% |
| Simulated: from the start of a lone witness to its second copy's record | 7.0 s | 5.0 s |
| Modelled, `rebuild model --nodes 100 --racks 10 --partitions 12000 --lost 10 --scattered --cpu-per-gb 6 --cores 2`: seconds to two copies; to three | 695; 1,658 | 451; 1,513 |

The simulated rows are one seed each, with a commit every 100 ms, a threshold of one partition for a mass recovery, and a fixed rate in place of the links. They precede the last change, and the new I/O scheduler.
The changes were not measured one by one.

**Options that lost, unbuilt.**

- A constant 256 MiB for each source. On a link of 12 MB/s, up to 128 partitions would share it for ever, and all finish late together.
- The assumed rate while no running copy is older than a second. With a window of one second, the ages hover around that, so the window would oscillate.
- Admitting every second copy at once, with the order kept by the sources. That takes two records for each copy that a return then cancels, and fixes each target before its speed is known.

**The archive as a second source.** A second copy probes the archive for each table of 8 MiB or more, and then treats it as any holder: the one with more free window gets the next request. In
`TestSecondCopyFetchesFromTheArchiveBesideItsSource` it supplies over a quarter. No real store was measured. A source runs three large copies, so the gain is at most three links in place of one.

**Not done.** Targets are not chosen by their speed. A slow node holds about three copies to the end, which is 9 minutes at 57 MB/s. Of small second copies it gets its full share in the
first 2 s: in one run on 40 machines, three sources ended only when a node with two stolen cores had received theirs, 12 s after nine tenths of the partitions. An idle source should send such copies again, to another target.

**Two bugs of the balancer.** Backups left a disk below an eighth of its data, which is under the reserve, and only after a change of some record. They now leave below a seventh or
the reserve of a target, and a node's report starts the balancing. `TestBackupsLeaveANodeThatIsShortOfSpace` had required the number of moves that left its node below the reserve. Primaries were balanced only while
every partition was healthy. The count now includes the preferred primary of the others, so that a failover causes no move which the return would undo.

The changes add 244 lines and remove 62, without tests.
