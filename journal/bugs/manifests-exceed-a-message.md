# Manifests do not count toward a message's size

**Found by** reading, in an independent test of the clients. It was not shown on real processes.

**Cause.** A node splits its message to a peer by the size of the entries. Offered and donated manifests counted as nothing, so many
of up to 3 MiB could exceed the limit of 64 MiB.

**Fix.** They count. **Test.** `TestManifestsCountTowardTheMessageSize`. No cost is known.
