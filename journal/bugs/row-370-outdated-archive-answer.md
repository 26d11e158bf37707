# An outdated archive answer emptied an archived partition (row 370)

**Found by** an independent test of the operator's tools. A lost block was diagnosed while the archive was empty. After 1,000 more writes and `archive sync`, every copy was lost,
and no node could read the store. The report said that the archive held no restorable position, and its approval left 2,962 of 2,962 archived keys absent.

**Cause.** The leader kept the archive's answer for as long as the ballot stayed the same, and fell back on it if a new read was impossible or took over 3 s.
But a server uploads under one ballot for any length of time.

**Fix.** The leader discards the answer when the partition's server ends, so the report says that the archive is unread, and an approval waits for a read.
The same mistake had a second path: a primary that is cut off from the leader uploads after the leader has read the archive. So an approval also waits
for a new read if the last answer is over 1 s old, unless that was an error, of which the report warns. A first version used the answer's lifetime, which
repeated diagnoses raise to a minute.

**The option that lost.** Using no expired answer in a report: a store that takes over 3 s would then seem unread in most diagnoses.

**Tests.** `archive_answer_age_test.go`. On real processes, with no live node and with a hung store, the first approval is not stored, and the second report loses no key.

**Cost.** The approval of a dead partition with an archive needs a live node and a recent read. If the store hangs after a report, the approval waits for up to 5 minutes for each read.
