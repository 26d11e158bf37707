# Row 4306: `ok-to-stop` permits a stop that ends the quorum during a readmission

**Found by** an independent test of the core. Two of five members were wiped and started. `ok-to-stop` of two others said yes as soon as those had caught up, and after that stop no leader was elected.

**Cause.** A readmission promotes the new server, and removes the former one in a later entry. In between the group has one more voter, which is dead. The check counted names.

**Fix.** The answer is no while the newest or the applied configuration has two voters with one name, or a voter with a joining successor that answers. That also covers a stop of the readmitted member itself.

**Tests.** `TestNoMemberMayStopWhileADiskSucceedsAnother` and `TestReadmissionHasASecondVoterUntilTheFormerServerIsRemoved`. On real processes, the quorum now stays with five members and disks of
100 ms, and with three and 300 ms.

**Cost.** The yes comes one Raft entry later.
