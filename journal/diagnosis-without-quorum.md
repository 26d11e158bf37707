# Diagnosis without a metadata quorum

**Problem.** An event that takes half of the racks takes two of three members half of the time. `diagnose` then waited 20 s and
said nothing about the partitions, and clients got timeouts.

| Option | Verdict |
| --- | --- |
| A surviving member surveys the nodes | Needs a member, and messages that an unregistered node answers |
| A separate provisional report, as `inspect` has | A second implementation of every reason, state and plan |
| **The tool collects views, and describes them with a `Leader` that never runs** | Chosen. A script requires its verdicts to equal the next leader's |

A member that restarts alone has applied only its snapshot, since it cannot know what is committed. Its view replays the rest of its
log on a copy. Views omit the histories, which take up to 80 MB.

**Time.** The tool gives the leader 0.2 s, the members 0.6 s, and each node 0.6 s to begin its answer, so silence costs 1.4 s
however many processes are silent. A process sends its HTTP header before it takes its event loop. With 48,000 empty partitions
on 12 local nodes with TLS, on a machine with a load of 30 to 48 on 32 cores, one run each:

| Half of the nodes and two members | Command | Seconds |
| --- | --- | --- |
| Paused a moment before | `status` | 2.40 |
| Paused | `diagnose`; with `--json`; with `--partition` | 1.80; 2.02; 1.55 |
| Off, the others restarted after a power cut | `diagnose` | 1.53 |
| The same, without any member | `diagnose`; with `--json` | 1.54; 1.71 |

A member without a snapshot sent no view at that time, and the nodes' records hid the bug; a missing drop history on the page
showed it. After the fix, with 60 nodes and one zone of two paused, three runs each took 1.83 to 2.53 s (`status`), 1.89 to 1.95 s
(`diagnose`) and 1.87 to 2.06 s (`--json`). 400 nodes were not measured.

A slow leader must not look like none. The tool keeps waiting while a member names a leader, a quorum has been without one for under
1.5 s, or a node holds a lease. The reverse also happened: a leader whose followers had just been paused answered "all is well" for
0.4 s. It now confirms its leadership for each status.

**Clients.** Refusing requests whose server is unreachable was not enough. A live primary with a silent backup accepted writes
that could never commit, and they ended as `UNKNOWN`; the test on real processes found that. A primary without a lease now refuses
new requests once a backup has been silent for 0.5 s.

**The runbook.** The first procedure for a lost quorum emptied only the surviving member, and hung in its test: the two new
members had met the survivor, and had stored that their disks were stale. It now empties all three. Three `--restored` members
could form a group by themselves, but the rebuild discards their state anyway, so they take the same path, and `status` says so.
