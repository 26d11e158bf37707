# Nodes with an unheard upgrade could not donate their copies (row 480)

**Found by** an independent test of the [fix for row 215](row-215-rebuild-at-version-2-forgets-the-heard-disks.md), on real processes. That fix introduced it.

**Symptom.** Three intact nodes returned with an upgrade that the rebuild had not heard, while one member was down. They could not register, and the offered
approvals emptied partitions: 152 of 342 writes were lost, with a report.

**Cause.** The registration waited for the repeated upgrade even if no partition was proven, so that there was nothing to stop.

**Fix.** The leader waits and upgrades only if a partition must stop. While a running node waits, it refuses approvals, and names that node and the outdated processes.
The same case then lost 0 of 353 writes, and 0 of 355 with a node on 877d2b1.

**Option that lost**, untried: registering the node before the reports. That replaces its definition, which is the only evidence.

**Tests.** `TestDisksWithAnUnheardUpgradeDonateIfNoPartitionIsProven`, `TestApprovalIsRefusedWhileADiskWithAnUnheardUpgradeCannotRegister`.

**Cost.** While a node waits, every approval needs the upgrade or a stop of that node, also for partitions of which it has no copy. `diagnose` still shows it as unreachable.
