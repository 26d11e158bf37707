# Where the cluster's definition lives

## Problem

At 96aa0f9 each process believed its own cluster file. Incidents 46, 47 and 49 follow from that: a leader waited out
its own lease and not the one that a node held, a node's ID was its line number, and an empty metadata service created
partitions by itself. Incidents 48 and 50 are the same mistake about disks: any start that did not continue the
registered run ended it for good.

## Decisions

**One stored definition.** It has the names by ID, the partition count, the settings and the cluster version. Nodes
keep a copy in their identity, because `meta rebuild` and `inspect` need it when the metadata is gone, and because the
sizes of the log and the cache are needed before the registration. The list of members stays in the file: it is how
the service is reached.

| Option for a file that disagrees | Outcome |
| --- | --- |
| Refuse every difference | Rejected: after `settings set`, no process could restart until 400 files were edited |
| Adopt the stored value, and log both | Chosen for settings |
| Refuse | Chosen for the partition count, because routers and commands hash keys with the file's count |

**Lease changes.** Each renewal carries its own periods, so a node never applies a longer lease to an earlier renewal.
A shortened period stays in the definition as `FormerLease` until the leader has seen it pass since the last change; a
new leader starts that wait again. Tracking the granted period for each session would end the wait sooner, but a new
leader does not know it, so the stored bound is needed anyway. Failure detection uses the bound too: after 15 s to 1 s,
nodes send a heartbeat every 3 s until they learn of the change.

**Bootstrap in two steps.** The command stores the definition, nodes register, and then the leader creates the partitions.
Creating them in the same entry would open most partitions with whichever two nodes came first. The first version stored
the definition at once, and waited 10 s for a node with data to object. Two nodes on empty mount points thus became a second
cluster, and a node that had lost only its log had no revision to object with. The leader now asks every node what it holds, and
stores nothing before all have answered.

**No step for a cluster of 96aa0f9.** Its first new leader stores the definition from its file, once, and keeps the
registered IDs. Requiring `bootstrap` there would teach operators to run it on clusters that hold data.

**Former disks.** The node's record keeps the last run of its 8 newest earlier generations, and of any that a write set
names. A disk that continues one resumes it. New generations count from the highest ever used.

**A second process.** A registration that would end a live run waits. It is refused only once that run has echoed
a nonce that was sent after the request: a late heartbeat of a dead process must not refuse its real
successor, because a refused copy gives up its continuity. The leader probes the run meanwhile, so a machine that has
rebooted resets the connection at once. The first proof, a renewal newer than the request, failed in one schedule of a million
(seed 630608 at 73c3175): a paused leader read the dead run's queued heartbeats, which another leader had renewed.

| Which runs a continuing disk waits for | Cost |
| --- | --- |
| Connected ones | None, but a copy that started during a leader change won in 2 of 4 tries on real processes |
| Also, for the leader's first 300 ms, those that it only presumes alive (chosen) | `recover` after a kill of every process takes 0.4 to 0.6 s instead of 0.1 to 0.2 s, measured before the leader repeated the waiting requests itself. A disk that stopped cleanly does not wait |
| Those that it presumes alive, for a whole lease | 1.5 s after each power event that takes the metadata leader. Not measured; it follows from the rule |

Any other disk waits for the whole lease, since that is rare.

**A second bootstrap.** An operator who bootstraps on empty mount points makes a second cluster with the same ID, whose
generations and revisions collide with the real ones. A review mixed the two and got the wrong cluster's values as proven.
Each bootstrap now has a random origin. A node or a rebuild with another origin is refused before anything is stored.

**Unknown fields.** The generated decoders skipped them. Refusing every unknown field would forbid rolling upgrades,
because an array encodes all of its fields. So a zero field is accepted and any other is refused, and a new field stays
zero until the cluster version permits it.
