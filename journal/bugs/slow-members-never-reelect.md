# A leader resigned in favour of members whose disks were as slow

**Found by** an independent test of the metadata service. With 6 s for each disk operation on every member, one commit ended the leadership, no election
succeeded in four minutes, and every read stopped at the isolation timeout.

**Cause.** The leader took answered heartbeats, which need no disk, as a sign that its peers could do better. And the first member of the list synced its own
vote before it asked for another, so its election took two votes' time.

**Fix.** The leader resigns only if a quorum of peers complete a test write within 5 s, or after a stall of 80 s. A candidate syncs its vote while it asks the others.

**Wrong guess.** That alone did not help: the leader still stepped down. Slow appends time out and close their streams, and the handshake of a new stream waited
for the lock of the state file, although it changed nothing. It no longer does. Reads then continued for all four minutes, in two runs of two.

**Test.** `TestLeaderKeepsLeadingIfEveryDiskHasStalled`, `TestHandshakeDoesNotWaitForTheDisk`. No test covers the order of the votes.

**Cost.** A leader with a dead disk stays for 80 s if its peers are slow too. If the leader of such a group is killed, its successor still takes about 190 s.
