# A fully archived dead partition shows a gap (row 257, open)

**Found by** a review, which noted that this documented behaviour had no known issue.

**Symptom.** A partition is dead for over 15 s while other nodes upload. The archive has all of its writes. `archive status` still lists a gap, `archive verify`
exits with 3, and `restore` needs `--allow-gaps`, with which it selects the last write. The gap ends when the partition is served again.

**Cause.** Only a partition's server states how far its archive is complete. A partition without a server therefore looks like one whose next server
acknowledged writes and never reached the store.

**No fix** was tried. Omitting the gap would hide missing writes in the second case. A fix needs the metadata leader to state in the archive that the partition
had no server, which is a change of protocol and format.

**Test.** `TestFullyArchivedDeadPartitionShowsAnArchiveGap`, an expected failure.
