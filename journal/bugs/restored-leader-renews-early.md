# A restored leader renewed a lease before the nodes could contradict it

**Found by** the rollback schedules of the simulation. The log lost one entry, which had replaced a primary. That primary reached the new leader 15 ms
before the other nodes, got a lease, and answered a read with an overwritten value.

**Cause.** A new leader withheld decisions and routes until it had heard every node, or for 300 ms. It did not withhold leases.

**Fix.** Renewals wait for the same condition. **Test.** `TestRestoredLeaderRenewsNoLeaseBeforeTheNodesCanContradictIt`.

**Cost.** After an election during which a node is down, leases return up to 300 ms later. A primary confirms its reads with its backups meanwhile,
and a lone reader serves none.
