# A member without evidence blocks the recovery (row 76)

**Found by** an independent test of the previous release. A partition with two verified witnesses was still closed after 60 s.

**Cause.** The decision waited without a timeout for each member that sent heartbeats.

**Fix.** After a timeout, two witnesses decide.

| Outcome | Test |
| --- | --- |
| Two witnesses decide by `two_witnesses` | `TestIncident76TwoWitnessesDecideWithoutASilentThird` |
| One restarted witness waits, with an alarm | `TestIncident76LoneRestartedWitnessWaitsWithAnAlarm` |

**Cost.** The silent member rejoins as a learner.
