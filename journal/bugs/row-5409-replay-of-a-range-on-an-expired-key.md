# Row 5409: a replay applied `SETRANGE` to a key that had expired

**Found by** a comparison of replays with Valkey, from an independent test of incidents.

**Symptom.** `SETRANGE` and the `PERSIST` of its key were lost, and the key expired. The replay created it with zero bytes before the range, and reported `applied`.

**Cause.** The replay recognizes an expired input by a different reply, and that of `SETRANGE` was the same.

**Fix.** `SETRANGE` of an absent key is `undecidable`, unless its offset is 0. A merge may have erased the expired record, so the replay cannot ask for that.

**Test.** `TestOnlyAnAssignmentSupersedesALostWrite`. On real processes, 76fac1a5 leaves the zero bytes and exits with 0, and the fix lists the transaction.

**Cost.** So is one that had created its key.
