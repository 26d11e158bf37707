# Clients of a cloned cluster wrote to the original

**Found by** an independent test of copied disks. Deletes through a clone with new addresses removed 600 of 600 keys of the original.

**Cause.** The clone's members published the stored node addresses before any node had registered with them.

**Fix.** A member hands an address to clients and nodes only if it is no older than one that its cluster file has too, or whose run has sent
it a heartbeat. Requiring each address in the file was rejected: added nodes are in no member's file.

**Test.** `TestCloneHandsOutNoAddressOfTheOriginal`, `TestHeartbeatConfirmsAddressesThatTheFileLacks`.

**Cost.** A new leader sends each node all addresses once. A clone that keeps a node address of the original is not protected.
A follower that starts from a snapshot must [ask the leader](follower-withholds-address.md) about an address that its file lacks.

A test of this fix found that the clone's `status` still printed the original's RESP addresses. It now follows the same rule
(`TestCloneReportsNoClientAddressOfTheOriginal`).
