# Followers withheld the address of a moved node

**Found by** an independent test of moving nodes.

**Symptom.** A new Go client that could not reach the metadata leader timed out on about half of its requests, while every partition was healthy.

**Cause.** [A member hands out an address](row-159-clone-writes-to-original.md) only if its file or a heartbeat confirms one that is no newer. A follower gets no heartbeat,
and after a start from a snapshot its file confirmed only later registrations.

**Fix.** While it withholds an address, a follower asks the leader each second for the oldest confirmed entry. A clone's leader confirms none of the original's.
Storing that entry was rejected, because a clone would inherit it.

**Test.** `TestFollowerHandsOutOnlyTheAddressesThatItsLeaderConfirms`.

**Cost.** One more field in the members' handshake. A follower that has had no leader since its start still withholds the address: it cannot tell that it is no clone.
