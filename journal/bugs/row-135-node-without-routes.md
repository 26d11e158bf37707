# An unused node served no key without the metadata service

**Found by** an independent test of the clients.

**Symptom.** With the members down, all 12 commands failed on each node that had had none before.

**Cause.** The RESP server subscribed to routes at its first command.

**Fix.** It subscribes once the node has a lease, and no mass recovery is running. It now also [waits for the third copies](../outage-with-marks.md).

**Test.** `TestNodeServesItsFirstCommandWithoutTheMetadataService`.

**Cost.** Each node holds a routing table and a connection for it, as one with RESP clients always did.
