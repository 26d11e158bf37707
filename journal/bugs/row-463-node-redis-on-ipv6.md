# node-redis keeps a dead IPv6 node (row 463, closed later)

**Found by** an independent test, on real processes. With RESP on `[::1]`, the commands for a frozen node neither completed nor failed in 30 s. On 127.0.0.1 they waited under 0.5 s.

**Cause.** node-redis 6.4.0 splits each address of `SMIGRATED` at its first colon, and so matches no node.

**Open.** Every IPv6 literal has a colon, so no form of the push helps. A host name parses, but has not been run with the library.

**Test.** `TestNodeRedisMisreadsTheIPv6HostOfAMigration`, an expected failure, applies the library's rule to the push.
