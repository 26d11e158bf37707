# A fully archived dead partition shows a gap (row 257)

**Found by** a review, which noted that this documented behaviour had no known issue.

**Symptom.** A partition is dead for over 15 s while other nodes upload. The archive has all of its writes. `archive status` still lists a gap, `archive verify`
exits with 3, and `restore` needs `--allow-gaps`, with which it selects the last write. The gap ends when the partition is served again.

**Cause.** Only a partition's server states how far its archive is complete. A partition without a server therefore looks like one whose next server
acknowledged writes and never reached the store.

**No fix is possible while the partition has no proof.** Take two runs that end with the kill of all three copies after an `archive sync`. In the second, the primary first
acknowledges one more write, and its commit report and its batch are lost. No surviving process has received a message about that write, and the store has no object
with it. Every reader must therefore give both runs one answer, and "no gap" would let `restore` omit an acknowledged write without a report. Only a receipt that waits
for the store or the metadata service would separate the runs, and neither is on the write path.

That also refutes the earlier plan, in which the leader states in the archive that the partition has had no later server. The statement is true in both runs, and so
is "the archive reaches the leader's committed point".

**Fix for a sealed partition.** Every 3 s the leader sends the dead, sealed partitions with their positions and its time to two nodes, whose batches carry them. A reader
counts that as an upload of the partition if the archive ends at that position. Archiving the sealed record once lost: the partition can open again under a server that misses the store.

**Tests.** `TestUnsealedDeadPartitionShowsAnArchiveGap` is the first run, and `TestDeadPartitionWithAnUnreportedWriteShowsAnArchiveGap` the second.
`TestSealedDeadPartitionShowsAGapOnlyIfTheArchiveMayLackAWrite` covers the fix.
