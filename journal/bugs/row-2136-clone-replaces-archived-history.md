# A clone takes over the original's archive (row 2136)

**Found by** an independent check of the documented limits.

**Symptom.** A copy of all directories started, held three elections and synced. A restore then lacked 200 writes that the original had synced, and had 50 of the copy.

**Cause.** The record with the highest ballot clips every object, and elections raise ballots. The lineage refused only a branch with a lower term.

**Invariant.** Only an approval or a rebuild of the metadata lets a record displace archived history.

**Fix.** Before its first record, segment or deletion, a run looks for a metadata entry of its own service epoch that its lineage has passed over: another leader in a stored lineage, or a later revision in the
batches of its own node. Before a server's first record, it checks that no unapproved seal makes an archived entry void. A refused cluster raises `archive_behind`, and stores no fork marker.

**Found on the way.** The first batch of a new server counted as older than the last of the former one, so the latest point had a false gap right after a restart and a sync.

**Test.** `TestCloneDoesNotTakeOverTheArchive`, with one variant for each kind of evidence.

**Cost.** A new server reads its partition's index before it stores its record. A cluster whose disks were all restored from images needs a new URL.
The archive cannot tell which of two copies is the original: the first to upload keeps it.
