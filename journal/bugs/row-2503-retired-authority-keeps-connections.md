# Row 2503: a node of a retired authority kept its roles

**Found by** an independent test of the limits and credentials, on 3dd9de4.

**Symptom.** n2 kept its old certificate through `authority retire --ignore n2`. A minute later it was still a primary and a backup, and received every acknowledged write.

**Cause.** Connections between processes were exempt from a retirement. All of them date from before the rotation, and closing them [drops backups](../revocation.md#rotation).

**Fix.** A dialer that has its new certificate opens an HTTPS connection to the listener, and both name their earlier connections by a value that TLS exports from each. Those then count as
authenticated by the new certificates. Any other closes 15 s after the retirement. A new handshake with the peer's name alone would not do: whoever has the old key of n2 would keep a connection
because the real n2 has a new one.

**Tests.** `TestOnlyReauthenticatedConnectionsOutlastARetirement` and `TestProcessesReauthenticateTheirConnections`. The script `retired-authority-keeps-replica` passes.

**Cost.** A process that has its new certificate makes a handshake every 2 s with each dialed peer that lacks one. A process of 3dd9de4 cannot take part, so a retirement during an upgrade closes its connections once.
