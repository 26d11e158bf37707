# Golden directories

**Problem.** Commit 96aa0f9 is released, and the next version changes the identity, the log, the Raft files, the
metadata state and the meaning of an approval. The upgrade scenarios of the promise check need the old binary, so they
never ran by default.

| Option | Why not |
| --- | --- |
| Build 96aa0f9 in every run | It needs the repository's history, and a toolchain and modules that still build that commit. The data would differ in each run |
| One file per format, read by each package | It misses what only a cluster shows: a node's ID, an approval in the metadata that a disk has missed, a run ID that must match |
| **Archives of whole clusters** | Chosen |

Nine archives take 1.4 MB in all. The copies of a partition hold the same bytes, so zstd gets a window of 32 MiB. The 18
upgrades, with and without `bootstrap`, took 17 s with the build, 9 at a time on a busy 32-core machine.

| Archive | State |
| --- | --- |
| `stopped` | Two tables and unflushed entries in each partition, a failover, a second generation, a decommissioned node, a rebuild deadline |
| `local_cluster` | The whole directory of `salvor local`, with the fault layer's state and one member. `local start` starts it |
| `power_cut` | Torn writes in nodes and members, acknowledged writes up to the cut, and a partial table |
| `snapshot_and_side_files` | A Raft snapshot on each member with a log after it, and side files |
| `lost_blocks` | An approved block, an unapproved one, and an unapproved one whose partition has flushed four times since |
| `missed_block_approval` | A copy that has an approved block intact, and was down during the approval |
| `pending_salvage` | A lost block whose keys are in the log of a copy that is down |
| `approved_loss` | Approved losses of decrees. One node has its quarantine, and another has yet to return |
| `pending_loss` | Dead partitions with loss reports, which the new version must repeat and then accept |

The expected replies come from the acknowledged writes, and the histories, reports and exports from the released binary's
output. The generator writes an archive only after that binary has passed the same test on it. A recorded output must be
*contained* in the new one, because commands may gain fields and a restart adds events. A key may answer an error while the
cluster recovers, but a wrong value fails the test at once.

**What failed.**

- Members store addresses, so a copy would dial the generator's ports on 127.0.0.1, which another program may have. The
  generator uses a loopback host on which no test listens, and each copy gets a random one.
- An approval stores the operator's host name. It now runs in its own UTS namespace.
- Saving progress every millisecond gave no Raft snapshot in 90 s, because progress travels with heartbeats. 4,096
  `rebuild set` commands do.
- No partial table survived a power cut, because its directory had not been synced. One node is now killed instead.
- A link of 150 kB/s under load caused a failover every 5 s, and an archive of 3.8 MB.

**Not covered.** A high-water mark names its boot, so no archive has one. TLS is off, because certificates expire.
`upgrade_after_kill` of the promise check covers the mark.

## 877d2b1, and the rolling upgrade

The same generator wrote nine archives of 877d2b1 (1.5 MB). It only had to run `bootstrap`.

Archives cannot show what two programs send each other, so `TestRollingUpgrade` builds 877d2b1 from the history, behind a flag
that `.ci/run` passes. The earlier test ran the current source against itself with a higher version constant, which cannot find a
field that was not gated. The released program answers a message that it cannot decode by closing the connection, without a log
line, and a retry can hide that. So each order also runs against a build whose decoder panics instead. One order takes about
70 s on a busy machine.
