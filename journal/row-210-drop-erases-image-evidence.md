# A drop erases the run that would expose an image (open)

**Found by** an independent test of the rebuild. Two nodes failed, were dropped, and were restored from cold backups before the metadata was lost. The third copy
had been off since the backup. The rebuild heard every node, and 40 to 48 of 300 acknowledged writes read nil.

**Cause.** Peers know a node's run only from its grants, and a drop clears those.

**Fix.** None was attempted yet. Peers must retain each node's last run, in the dropped copy or in the definition, which changes a format.

**Test.** `TestDropErasesTheRunThatExposesAnImage` shows the missed image as an expected failure.
