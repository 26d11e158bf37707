# The advice to cancel a move removed a voter (row 3600)

**Found by** an independent test of the operator commands, on 57406823.

**Symptom.** An unfinished `meta add` advised `meta remove`. In a move that also removed the old, healthy process, and left two voters.

**Cause.** An addition and a move had one message, and a removal takes every server of the name.

**Fix.** The answer has the address of the voter with that name. For a move, the advice is to add the old addresses again, which removes only the successor.

**Tests.** `TestUnfinishedMoveIsNotCancelledByARemoval`.

**Cost.** None.
