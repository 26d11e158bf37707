# A deposed leader reported a decommission

**Found by** an independent test of the metadata service. A leader that resumed from a pause answered `decommission` with success, and the
node stayed in service.

**Cause.** The command waited for a condition that the stale state already met. Only `status` confirmed the leadership.

**Fix.** A command waits for its own entry, and every answer, also a refusal, waits for a quorum to confirm the term.

**Test.** `TestDecommissionWaitsForItsOwnEntry`.

**Cost.** One round trip between members for each command.
