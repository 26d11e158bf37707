# Two copies stay in one rack (row 69)

**Found by** a recreation of other stores' public bug reports. After a long outage of one rack of three, a third of the partitions kept two copies in one rack.

**Cause.** The returning copies were deleted as surplus, and nothing moved their replacements or reported them.

**Fix.** A returning copy displaces a replacement in a shared rack, and the balancer moves the rest (`rebuild-progress.md`).

| Outcome | Test |
| --- | --- |
| An alarm, and then the rule is restored, with intact and with new disks | `TestIncident69RackRuleIsRestored` |
| The same while a node stays down | `TestPlacementConvergesWhileANodeStaysDown` |

**Cost.** New disks get each such partition once more. Intact ones fetch no table that they have.
