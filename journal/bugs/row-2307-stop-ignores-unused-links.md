# `ok-to-stop` ignored the links that a stop brings into use (row 2307)

**Found by** independent tests of backups and of the operator commands, on 3dd9de4.

**Symptom.** With the link between two backups cut, `ok-to-stop` and `drain` approved the stop of their primary, and the partition then took no write. With the link between two followers cut, the stop of the leader ended all service.

**Cause.** The check asked whether the remaining processes answer the leader. Nothing uses those links before the stop, so no failure detector knew of them.

**Fix.** The check tests them. Once every remaining replica has answered, each probes the others, and a partition needs a pair that has reached each other in both directions.
If the leader is a target, each remaining voter dials the others, and one must reach a quorum. The answer names the failed pairs.

Permanent probes between backups lost: the detector would take roles from healthy nodes for a link that no partition uses.

**Tests.** `TestPrimaryIsNotSafeToStopWhileItsBackupsAreCutApart`, `TestLinkCheckFindsFollowersThatCannotDialEachOther` and `TestStopNeedsAVoterThatReachesAQuorum`.

**Cost.** One more round trip, and up to 1 s for a failed link between nodes, or 2 s between members. The nodes probe only from cluster version 5 on, and a member of 3dd9de4 dials nobody.
