# A repeated restore ignores `--cluster-time` (row 3407)

**Found by** an independent test of the fixes of rows 2133 and 2136.

**Symptom.** A restore with `archive` was repeated with `present`, exited with 0, and returned no key.

**Cause.** The choice was not among the stored options.

**Fix.** It is stored, and a request with the other choice is refused.

**Test.** `TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired`.

**Cost.** One field of cluster version 5.
