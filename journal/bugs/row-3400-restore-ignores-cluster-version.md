# A restore ignores the cluster's version (row 3400)

**Found by** an independent test of upgrades.

**Symptom.** An archive of cluster version 5 was restored into an upgraded cluster that was not finalized. The command exited with 0. Collections were refused, and no process could return to the earlier release.

**Cause.** An archive did not state its cluster version, and the restore adopted its key hash without the gate.

**Fix.** From version 5 on, the descriptor's name has a part that says so, and a node stores it before its first batch of that version. The leader refuses such an archive and names `upgrade finalize`.
The command checks it too, since a leader of the earlier release would not.

**Test.** `TestRestoreNeedsTheVersionOfTheArchive`.

**Cost.** The tool of the earlier release does not list an archive that was started at version 5.
