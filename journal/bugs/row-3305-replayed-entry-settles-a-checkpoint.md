# Row 3305: a replayed log entry settled a later disk's checkpoint

**Found by** an independent test of the fix of row 2111, on real processes. That fix had widened it.

**Symptom.** A stale disk with a bad block was replayed first, and then the current ones. The second replay exited with 0, and the purge deleted every item. 25 counters were 1 instead of 101, and a set kept a deleted member.

**Cause.** A log entry and a checkpoint's copy of its decree share the record of their replay, but the copy also stands for the key's earlier lost writes. The first replay had applied the entry without those.

**Fix.** An entry is withheld if a lost block may hide an earlier write of its key, so the later disk can still supply the whole. The record of an entry says whether an earlier write of its keys was listed, and
a copy of that decree is then `undecidable`.

**Test.** `TestEntryThatFollowsALostBlockIsWithheld`, `TestPrimaryRefusesEachUnsafeReplay`. On real processes all 200 counters are 101, and the set is listed.

**Cost.** A lost block that no disk replaces also withholds the later transactions of its keys.
