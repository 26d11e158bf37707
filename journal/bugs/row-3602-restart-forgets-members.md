# A new leader listed the members of its cluster file (row 3602)

**Found by** an independent test of the operator commands, on 57406823.

**Symptom.** Directly after a restart of the members, `status` listed a removed member as a live voter.

**Cause.** The applied configuration reached the service only on a timer, and a new leader could answer before its next period.

**Fix.** A member passes it on when it becomes the leader.

**Tests.** `TestNewLeaderKnowsTheAppliedMembers`.

**Cost.** None.
