# A restored leader replaced working routes

**Found by** an independent test of the metadata service. Three of six partitions refused requests although their primaries served.

**Cause.** A leader published its routes at its election, and also while it was halted.

**Fix.** It withholds them until it has settled, and while it is halted. A follower names no leader to clients for 1.5 s after its first
one, since they would take its routes instead. Ignoring lower ballots in the client was rejected: a route without a server has none.

**Test.** `TestLeaderPublishesNoRouteThatMayBeRolledBack`.

**Cost.** A new client waits up to 300 ms more after an election, and gets no routes from a halted service.
