# The drill `lone-survivor` acted before the cluster had

**Found by** CI, in which the drill's scrub step failed.

**Cause.** Besides [approving before the nodes had registered](drill-approves-before-nodes-register.md), the drill scrubbed as soon as its last approval was stored. A scrub counts an approved block
as unrepairable until its keys are deleted. `approve_losses` also ended at the first empty diagnosis. With marks, a survivor is proven at once, and only the copying of its tables reveals the lost blocks.

**Fix.** `scrub` waits for the approved deletions. `approve_losses` waits for a report, with `until_healthy` also for three copies, and with `no_empty_restart` fails if a partition restarts empty. The scenario sets both.

**Tests.** The drills `lone-survivor` and `lone survivor with marks`. A run whose nodes take 4 s to restart approves no empty restart.

**Cost.** A scenario without any loss report fails only after its timeout.
