# The runbook never ended with `--restored` on every member

**Found by** an independent test of the metadata service. No member led, so `meta rebuild` failed for ever.

**Cause.** Stale disks form no group, and no page said to empty them.

**Fix.** The runbook has that procedure, and the members' logs name it. `--restored` on an empty directory caused the same wait, and now has
no effect.

**Test.** `TestRebuildFollowsARestoreOfEveryMember`; `test/runbook` runs the section as written.

**Cost.** None.

The original script omits the runbook's new step, so it still finds no leader. A copy that follows the runbook, and also reads every key back, passes.
