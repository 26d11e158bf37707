# An election changed a token, or refused a matching one

**Found by** an independent test of the tools. 28 of 80 approvals failed their rerun after the leader was killed or paused.

**Causes.** The new leader [presumed the dead primary alive](row-105-recover-false-success.md). It made the stale copy that primary's learner, which changed the epoch
and so the token. An approval in that time found a server, and was refused as outdated.

**Fix.** The planner does no upkeep of a partition while a role holder is only presumed alive, and replaces no presumed reader. Approvals wait like every command.

**Test.** `TestLeaderCrashChangesNoAnswerAndNoRecord`, in `approve` and `diagnose`. In the first case both approvals are now accepted.

**Cost.** A returning copy can become a learner up to a lease later.
