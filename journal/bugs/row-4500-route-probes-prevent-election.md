# Row 4500: thousands of Go clients kept the members from electing a leader

**Found by** an independent test of the clients.

**Symptom.** With 2,400 Go clients, TLS and the members on one core, the kill of the metadata leader was followed by five or more elections, until the clients stopped. A node that died meanwhile did not fail over.

**Cause.** Without a leader, each router dialed every member every 20 ms, with a full handshake. Raft waited behind those, the new leader stepped down, and all streams ended again.

**Fix.** A failover now costs the members no handshake.

1. A router keeps the connection on which a member has redirected it. It asks again on that, at intervals that double up to 0.5 s, and a new leader sends its routes unasked.
2. With cached routes, it dials a follower only once that has named a silent leader for 1.5 s.
3. A member runs 32 handshakes of routers at once, for clients of earlier releases and for a member's restart.

**Steps.** Each line is one or two runs of the test's script, on a machine with four runnable threads for each core.

| State | Elections | Accepted connections in the busiest second |
| --- | --- | --- |
| Before | 5 | Not counted; 8,000 dials a second throughout |
| Requests repeated on one connection, which closes once there is a leader; step 3 | 2 and 1 | 3,400, and over 700 for 16 s |
| That connection stays open | 2 | 5,100: the followers still named the dead leader, so every client dialed them for their routes |
| Step 2 | 1 | 168, as before the kill |

**Tests.** `TestSearchForALeaderReusesItsConnections`, `TestFollowerThatStillNamesALostLeaderIsNotDialed` and `TestStalledHandshakeHoldsItsSlotBriefly`.

**Cost.** Each member holds a connection of every router, as the leader did. A router whose connection to a live leader is refused gets a follower's routes after 1.5 s instead of 0.1 s.
Members of 3dd9de4 send no routes unasked, so during an upgrade a router finds their new leader up to 0.5 s later.
