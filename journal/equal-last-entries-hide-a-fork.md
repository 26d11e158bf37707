# Equal last entries hide a fork of the metadata log (row 290, open)

**Found by** `TestRebuildIsSavedWithItsCommit`, once, while its process was stopped at random. It was not shown on real processes.

**How it showed.** Two members were restored from images of their current runs. Both histories then had elections in terms 3 and 4. The intact member
joined with a command that the others lacked, never got theirs, and became the leader.

**Cause.** `hasOtherHistory` compares one entry, the last committed one, and its checksum covers only that entry. The entries of an election have no payload, so they
are equal whenever term and index coincide. `TestEqualLastEntriesHideAFork` shows the comparison. That the failed run had equal indexes is inferred from its terms.

**No fix was tried.** A checksum that is chained through the log and its snapshots would close the gap. It changes the stored state and the handshake.
