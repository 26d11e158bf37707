# A restored majority overwrote the intact member

**Found by** an independent test of the metadata service. Two members ran on copies of their running directories. The third let its applied
entries be replaced, and a stale copy served.

**Cause.** A member did not store what it had committed, and Raft trusts any leader of a higher term. With equal terms it would even have
kept a different entry.

**Fix.** Members save and compare their last applied entry, with its checksum. A difference [stops the group](../docs/formats/raft.md#forks)
for good. Marking only the two members stale was rejected: four restored members of five would go on.

**Test.** `TestIntactMemberStopsARestoredMajority`, `TestAppendNeverReplacesACommittedEntry`.

**Cost.** Two fields in a file that was already written once a second. A commit in the last 1.5 s before a power cut is not saved; saving
each would add a rewrite of that file to every entry.
`TestCommitThatWasNotSavedRevealsNoRestore` shows that as an expected failure.
