# An exceeded quota of a table did not count as a full disk

**Found by** a review. A node whose table writes failed with `EDQUOT` still reported space.

**Cause.** That one place compared the error with `ENOSPC` alone.

**Fix.** It uses `vfs.IsFull`, as the log does.

**Test.** `TestExceededQuotaOfATableIsAFullDisk`.

**Cost.** None.
