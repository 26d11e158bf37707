# Row 5417: a replay stored the value of a refused `SET ... NX`

**Found by** an independent test of the replay's fixes.

**Symptom.** A lost transaction of `SET k bob NX` and `SET k eve IFEQ ann` had answered nil and `OK`. The key expired, and the replay, which got `OK` and nil, left `bob` and reported `applied`.

**Cause.** The replay recognizes an expired input by the sum of the hashes of the replies, which two commands can exchange.

**Fix.** Each hash covers its command too.

**Test.** `TestOnlyAnAssignmentSupersedesALostWrite`. The finder's script passes.

**Cost.** None.
