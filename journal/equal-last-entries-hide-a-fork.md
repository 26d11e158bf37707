# Equal last entries hid a fork of the metadata log (row 290)

**Found by** `TestRebuildIsSavedWithItsCommit`, once, while its process was stopped at random. It was not shown on real processes.

**How it showed.** Two members were restored from images of their current runs. Both histories then had elections in terms 3 and 4. The intact member
joined with a command that the others lacked, never got theirs, and became the leader.

**Cause.** `hasOtherHistory` compared one entry, the last committed one, and its checksum covered only that entry. The entries of an election
are equal whenever term, index and leader coincide. That the failed run had equal indexes is inferred from its terms. An append had the same gap: it named its previous entry
by term and index alone.

**Fix.** Handshakes and appends carry checksums of the entries up to that position (`log_digest.go`). By Raft's log matching property they are equal in one
history, whichever program wrote the entries, so a healthy group cannot differ. No file changes.

**Rejected.** A random value in a leader's marker: 877d2b1 compares the marker with its name, and equal commands can follow it. The last entry with a payload: commands can be equal too.
A stored chain of checksums: members that upgrade with different snapshots have no common start for it.

**Tests.** `TestEqualLastEntriesHideNoFork` and `TestAppendFindsAForkBeforeItsPreviousEntry` each fail without their comparison.
`TestDigestComparesTheEntriesThatBothLogsHold` covers compaction. `forkGroup` no longer discards the groups that showed the bug.

**Cost.** One hash and 8 bytes of memory for each entry, and 16 bytes in an append for each doubling of the log's length. Not timed.
A fork that only an append finds stops the group even after a `meta rebuild`, since an append does not tell which log is superseded.

## A snapshot hides a fork (row 291, open)

**Found by** reading the code for this fix. `TestSnapshotHidesAFork` shows it; it was not run on real processes.

Once the restored majority has compacted the differing entries, nothing is left to compare, and the intact member installs the leader's snapshot. Only a node that saw the lost entries
then reveals them. A chained checksum would not help, because the chain's value at the intact member's index is compacted too. A fix needs a record of every term's end in the snapshot.
None was tried.
