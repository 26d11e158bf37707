# A restored service replaced a short log (row 530)

**Found by** an independent test of the fix for row 490, on real processes.

**Symptom.** The case of row 490, except that the two nodes got back copies of their current runs, without a reboot. They detected their short logs and got generation 2.
A rebuild heard every node and proved 4 partitions: 74 of 500 acknowledged writes read nil, with no report.

**Cause.** The definition omits each former disk with a `MinEnd`, so that it cannot resume after a rebuild. The rule of row 490 read only that list, and saw no replacement.

**Rejected.** Listing these disks in `FormerDisks`: a short log would then resume its generation after a rebuild.

**Fix.** `RetainedState.ShortDisks` lists them, and only `hasUnseenReplacement` uses it. The change only adds images. Row 533 remains.

**Tests.** `TestRebuildFindsShortLogsThatARestoredServiceReplaced`. `TestRebuildHearsAShortLogThatWasReplacedBeforeTheBackup` guards against needless approvals. On real
processes every lost receipt is now in a report: on emptied members, on halted members, and if the peer returns after the rebuild.
The rule of row 490 had masked the halted case of `mayReplaceLostDisk`, which `TestEmptyDiskThatTheHaltedServiceRegisteredIsAnImage` and a mutant now cover.

**Cost.** Two appended fields, and one change of the definition for each such replacement. Row 492 now applies to these disks too.
