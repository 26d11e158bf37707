# Small partitions wait for large ones (row 72)

**Found by** a recreation of other stores' public bug reports. Partitions of 4 MB in all stayed read-only for 60 s, behind three of 80 MB.

**Cause.** Copies ran in order of creation.

**Fix.** Second copies are admitted by refused writes per byte, and a node serves small copies first (`rebuild-admission.md`).

| Outcome | Test |
| --- | --- |
| They are writable within 3 s, on wiped and on new nodes | `TestIncident72SmallPartitionsDoNotWaitForLargeOnes` |

**Cost.** A large partition waits for the small ones.
