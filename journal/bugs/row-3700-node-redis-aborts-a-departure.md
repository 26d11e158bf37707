# node-redis kept its slots on a decommissioned node

**Found by** `TestClusterClientsFollowThePrimaries` on an overloaded machine. Eight parallel runs beside twelve busy loops on six cores reproduced it.

**Symptom.** After a decommission, node-redis reached the primary with about 275 of 400 keys, and had not recovered a minute later. No answer was wrong.

**Cause.** The decommission made a restarted node a primary again. The departing node saw that change first, and introduced the new owner. Another node saw both changes at once,
so it pushed the departure without the introduction's delay. node-redis was still connecting to the new owner, and aborted that push with "Could not find shard".
All nodes push a departure under one ID, so the library ignored the other copies, and nothing named those slots again.

**Fix.** Every node repeats the push of a departure after about 4 and 8 s, each time under a new shared ID, unless the departed node serves again. A client that has applied the push
no longer knows its source, and skips the repetitions. A longer delay would have slowed failovers, and would still lose to a slow connection attempt.
A first repetition at the next isolation check often arrived while the client was still applying the original, and made it emit the same error.

**Test.** `TestNodeRepeatsADepartureUnderANewID` and `TestRepetitionsOfADepartureEndAtTheLastTickOrTheReturn`. Under load, 4 of 36 runs of the client test failed without the fix: all those with an aborted push.
With it, 25 of 25 passed, 8 of them after an aborted push. In about half of those 25, node-redis's connections were also delayed by 0.9 s.

**Cost.** Two more pushes to each subscribed connection for each node that ceases to serve.
