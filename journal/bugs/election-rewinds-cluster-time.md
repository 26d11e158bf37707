# An election set back a cluster time that was ahead

**Found by** an independent test of expiry.

**Symptom.** All wall clocks had been an hour ahead, and were corrected. A key with a TTL of 5 s was readable for 47 s across an election.

**Cause.** Such a time runs on from its last commit, and is committed only when a key is due. A new leader started again from that commit.

**Fix.** While the time is over a second ahead of the wall clocks, the leader commits it every second.

**Test.** `TestElectionDoesNotRewindAClusterTimeThatIsAhead`.

**Cost.** One metadata commit a second in that state. The time without a leader still does not count in it.
