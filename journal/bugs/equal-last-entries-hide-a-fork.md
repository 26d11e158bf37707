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

## A snapshot hid a fork (row 291)

**Found by** reading the code for this fix, and later shown on real processes.

**How it showed.** With the nodes off, two members were restored from copies of their current runs, and lost one `salvor rebuild set`. After 2,043 further
commands they took snapshots. The intact third then installed one, and logged no fork.

**Cause.** Only entries that both logs held were compared.

**Fix.** The snapshot already had the missing record: `State.Leaderships`, with which the leader checks the revisions that nodes have seen. A handshake now
carries the index and stamp of the last committed command, and the receiver compares them with its snapshot or log (`command_stamps.go`). A lagging member's command is in
the group's history, so it matches. An index before the last rebuild, or above the receiver's commit, is not compared. No file changes.

**Rejected.** A chained checksum: its value at the intact member's index is compacted too. The end of each term: two histories can reuse a term. Asking the state machine: it
restores in the background, after the first handshakes, so the list is decoded from the snapshot's first MiB. A check when a snapshot is installed: it cannot make the
superseded side stale.

**Tests.** `TestSnapshotHidesNoFork` fails without the comparison. `TestMemberBehindASnapshotIsNoFork`, `TestCompactedRebuildSupersedesAFork` and
`TestSnapshotOfTheMetadataHoldsExactlyItsCommands` cover false alarms. On the disks of the real case, all three members now report the fork. With the third member's disk from before
the lost command, it installs the snapshot, also if either side runs the program without this fix.

Under the race detector, the new simulated tests crashed in `runtime.(*timer).maybeRunChan` in both of two runs with 40 or more repetitions. Go 1.26.8 shares one race context among
the timers of a bubble. They now run on one thread, where 80 repetitions passed. So do the other simulated tests of that package.

**Cost.** Each handshake, except a callback, decodes the stamp of one or two commands. Not timed. A superseded member with its own snapshot, which the group's snapshot used to
replace unnoticed, can now wait until its directory is emptied, as it does without compaction. A member that has missed 16,384 leaderships is still not compared.
