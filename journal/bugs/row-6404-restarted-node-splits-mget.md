# A node that had just restarted split `MGET` and `DEL` by key (row 6404)

**Found by** an independent test of the clients, on 456ccc36.

**Symptom.** After every restart, a client's first `MGET` of 100 keys of one hash tag mixed two versions that `MSET` had written, and concurrent `DEL`s counted 57 and 43. Without a metadata quorum it lasted: 836 such replies.

**Cause.** The RESP server learned the cluster version only at the registration, but served before it, as for version 4, which has a request for each key. Until its first routes it also grouped keys by the hash of the cluster file.

**Fix.** At its start a node gives the server its stored definition, with the version, the lease and the key hash. A stored version below 5 may predate the finalization, so it counts as none.
Without a definition, the node lets clients wait up to 2 s for its registration, and then answers `TRYAGAIN` to each command that it would split.

**Tests.** `TestUnregisteredNodeGroupsKeysByItsStoredDefinitionOrRefuses` and `TestCommandOnSeveralKeysNeedsTheDefinition`. On real processes the test's three runs had no torn reply.

**Cost.** A node that starts without a metadata quorum, on an empty disk or before the finalization, accepts clients 2 s later, and refuses those commands until it registers.

**What remains.** A running node splits them until it hears of `upgrade finalize`, which takes a heartbeat, or at most the isolation timeout if it is cut off from the leader.
