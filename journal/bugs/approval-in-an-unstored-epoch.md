# A proven rebuild omits an approval that no disk has stored

**Found** by the rollback simulation, after a change of the log's timing. The only live node had no descriptors, so it stored neither metadata entries nor its own log.
An approval let its stale copy serve, and a key read as absent. The metadata was lost, a rebuild proved the log before the approval, and the key returned.

**Invariant.** A copy serves under an approval only if that is confirmed, or if a disk keeps a rebuild from omitting it.

| Guess | Result |
| --- | --- |
| No node had stored the epoch of an earlier rebuild | Wrong for that seed, but a script shows that such an approval was accepted. A rebuild takes the highest epoch with a snapshot, so an approval now needs one node with that snapshot. Requiring a quorum was tried: a single survivor of a forced rebuild could then serve no read |
| The node had stored the record, but not yet its applied revision | Wrong. Adding the records' revisions to its dump changed no test, and was dropped |
| The node had stored nothing | Right. A lone reader whose log has no space now refuses reads under an unconfirmed approval |
