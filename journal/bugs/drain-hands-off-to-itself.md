# A drained primary handed off to itself without end

**Found by** an independent test of the core. After `decommission B C` and `drain A`, the partition failed over 30,255 times in 40 s, and served nothing.

**Cause.** The drain counted on two members that did not rank before A. A draining and a decommissioned node had one rank, so the opening chose A again.
Two impaired backups ranked after A, and the drain counted on those too.

**Fix.** A draining node ranks after a decommissioned one. An impaired member does not count as remaining, for `drain` and `ok-to-stop`.

**Tests.** `TestDrainedPrimaryGivesWayToADecommissionedBackup`, `TestImpairedBackupsDoNotAllowADrain`.

**Cost.** A drain waits while its partition has an impaired member.
