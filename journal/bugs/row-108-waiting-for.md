# `diagnose` hid intact copies

**Found by** an independent test of the tools. After a power cut during a decommission, `waiting_for` was empty, and the only offer was to restart the partition empty.

**Cause.** The diagnosis omitted decommissioned nodes, and those that had last registered with another disk, although either can return as a witness.

**Fix.** It omits no silent copy that the decision names. An unproven partition with damage also names its former copies.

**Tests.** `TestDiagnosisWaitsForEveryWitnessThatMayReturn`, `TestUnprovenPartitionWithALostBlockWaitsForItsFormerCopy`. Incident 08 expected the empty list, and now expects the three nodes.

**Cost.** A node that is really gone stays in the list.
