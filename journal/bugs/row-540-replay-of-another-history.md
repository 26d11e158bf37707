# After a further rebuild, a replay overwrote newer writes (row 540)

**Found by** an independent test of row 502's fix, on real processes.

**Symptom.** Three rebuilds hear disjoint nodes. The third history overwrites 5 keys of the second and deletes 5. A fourth rebuild and its approval follow.
A replay of the second history's items overwrote all 5 values, and revived all 5 keys.

**Cause.** The fourth report's range contains the second history's decrees. A key counted as unchanged up to the lost write's decree, which is above the newer writes.

**Fix.** A write above the best copy's decree and below its ballot does not continue that copy. It is never applied: it is `undecidable` unless its key has
changed after that decree, so a purge keeps the item. A higher ballot escapes this rule (row 543).

**Test.** `TestReplayWithholdsAWriteThatDoesNotContinueTheBestCopy`. The three variants on real processes, run once each, give `undecidable 33`, change no key and
keep both items. Without the fourth rebuild the result is still `applied 23`, `changed_since 10`.

**Cost.** The 23 writes of that case whose keys had not changed need a review too.
