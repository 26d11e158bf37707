# A leader with a stalled disk stopped all writes

**Found by** an independent test of the metadata service. Each partition reached its decree limit, and `status` said healthy.

**Cause.** The Raft library sends heartbeats from goroutines that need no disk, and nothing bounded an append.

**Fix.** A leader resigns, and mutes its heartbeats, when an append has taken 5 s and the other members form a quorum. The timeout doubles
each time, so disks that are all slow keep a leader.

**Test.** `TestLeaderWithAStalledDiskResigns`.

**Cost.** A stall of 5 s on all members costs an election.
