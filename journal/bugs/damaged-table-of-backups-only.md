# A lost block that only the backups had stayed damaged

**Found by** an independent test of approvals.

**Symptom.** `status` counted a damaged partition and pointed to `diagnose`, which found none. No key was lost.

**Cause.** The approval had removed an install entry, so the backups kept a table whose keys the primary had in its log. `diagnose` decides by the primary's
evidence, and nothing made the primary flush.

**Fix.** A follower with a lost block in a checkpoint from before an approved loss asks for a flush, whose tables replace its own.

**Test.** `TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave`.

**Cost.** One early flush. A primary without unflushed writes flushes only after its next write.
