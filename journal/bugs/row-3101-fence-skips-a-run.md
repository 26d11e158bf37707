# Row 3101: a fence costs an intact disk its generation

**Found by** the rollback schedules, in 1 of 2,000 seeds, and by `TestPromiseSchedules`, in 6 of 1,500. A partition with intact disks needed an approval.

**Cause.** A node that restarts twice without a service has stored a run that is not registered, and repeats that registration first. To sync a rebuild's epoch, it stored its present run in that
one's place, and relied on the rebuild to register the earlier run. If the rebuild was interrupted or rolled back, the disk no longer showed the run that the log had, and counted as wiped.

**Fix.** Such a node writes the epoch into the identity that it has found, and completes the registrations in order. A full disk and a read-only run still take the former path.

**Test.** `TestFenceBeforeARegistrationKeepsTheGeneration`. All 1,500 seeds then passed.

**Cost.** None.
