# The commit pipeline has one owner

**Problem.** Thirteen files of `node` read or wrote the five watermarks of the log. Their order stood only in a comment, and two files saved and restored
`awaited` by hand to append without a sync. `marks.Sender` had 14 callbacks. `HandleDurable` meant "covered by every remote mark".

**Design** (d68d0855). `node/commit.Pipeline` keeps the watermarks private, and panics if they leave their order. Like Pebble's commit pipeline it has two
callbacks: `RequestSync` and `Release`. A record's `SyncMode` replaces the saved watermark. Remote marks are an optional `Barrier` between *durable* and *released*.
Their host interface has four methods, and they take the rest from the pipeline and the replicas' environment. [Log witnesses](log-witnesses.md) delete the barrier and that stage.

| Before | After |
| --- | --- |
| `Replica.HandleDurable`, `durableLSN` | `HandleReleased`, `releasedLSN` |
| `node.Mark`, in shared memory | `node.HighWaterMark` |
| `Replica.Marks`, `markFlush` | `QueueFlags`, `queuedForFlush` |

| Option, on paper | Why it lost |
| --- | --- |
| The pipeline owns the queue of waiting replicas | It would import `replica`, or need an interface with a flag. One callback with an LSN is smaller |
| It also owns preallocation and reclamation | They need every replica, the quarantine and the archive's backlog: a dozen callbacks again |

The pipeline has 218 lines. The change added 667 lines and removed 427, with its tests and the renames. It changes no behaviour, and has no measured effect on speed.
