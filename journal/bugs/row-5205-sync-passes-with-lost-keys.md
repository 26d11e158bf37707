# `archive sync` and `verify` pass although keys are missing (row 5205)

**Found by** an independent test of an incident.

**Symptom.** A salvage left one key lost and unapproved, and the archive was then turned on. Both commands exited with 0, and a restore failed.

**Cause.** A salvage replaces a bad block by a gap in the manifest, so every table can be uploaded and verified. Neither command looked at gaps.

**Fix.** Both ask which checkpoint a restore of the newest point would use. If that has an unapproved gap, `verify` reports a problem. `sync` fails too, unless the replica has a checkpoint without the gap to upload.

**Test.** `TestSyncAndVerificationFailWhileTheArchiveLacksUnapprovedKeys`. On real processes the exit codes are now 1 and 3.

**Cost.** None without a gap.
