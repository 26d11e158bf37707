# A primary that loses its mount after an approval deletes archived keys (row 320)

**Found by** the work on row 317, in the simulation. The store was unmounted under the running primary between the leader's check and the last salvage.

**Cause.** The empty mount point answers without an error, so the salvage took it for an archive without the keys.

**Fix.** The primary remembers the highest position that it has read for the leader. If the listing of the last salvage ends before it, the store counts as failed, and the approval ends.

**Tests.** `TestRunningPrimaryLosesTheMountAfterAnApproval`.

**Cost.** No request. If the archive really has lost its newest objects, the blocks need a second approval.

**Limits.** A mount that vanishes after that listing looks like a store that has lost the listed objects.
