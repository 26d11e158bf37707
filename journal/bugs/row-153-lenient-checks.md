# Checks that excuse what the documents do not (row 153)

**Found by** a review of the tests.

| Check | Excused | Now |
| --- | --- | --- |
| The simulation's operator | It wiped a node that could not start on an unreadable log | The node must start (row 131) |
| The same | A lost block, after damage to any table of any partition | Only after damage to a table of that partition |
| The same | An approval, if any copy had a damaged entry | Only if an entry is intact in no log. A witness with a damaged entry counts |
| `TestRebuildKeepsEveryAcknowledgedWrite` | Up to 10% of the seeds, which left a partition unproven | None (row 112) |
| The holding-back mutant | It had been made coarser | Holding back is [gone](../one-salvage.md) |
| `rolling_upgrade` | One binary had both roles | `rolling_upgrade_from_previous_binary` starts on `-previous-binary`, and CI runs `TestRollingUpgrade` against 877d2b1 |

A second pass tightened these:

| Check | Excused | Now |
| --- | --- | --- |
| A lost block | Any, after damage to a table of its partition | That block, or two of its file's metadata blocks, must be intact on no copy. No undamaged copy may have had every write of the file |
| An approval during the faults | Any | None if the members that answered are two witnesses, or one with a verifiable tail. That found [a loss](verified-tail-beside-damaged-entry.md) |
| An unverified tail | Any power cut in the schedule | One that ended the run with the role, without `--trust-fsync`, or an earlier one if that run prepared nothing under the ballot |
| A lost write | Its decree was in the report | Also its time, and its key if the list is complete. A write is also lost if the history keeps another entry at its decree |
| A leader crash during a command | 15 commands | 26. That found [two failures of `meta rebuild`](meta-rebuild-across-an-election.md). `revoke` and `credentials` use no leader |

A third pass covers the approvals during the faults that the second had skipped:

| Check | Excused | Now |
| --- | --- | --- |
| An approved block | Any | The primary must not request its deletion if a copy could repair or salvage it both at the approval and then, and no fault has disturbed either node in between |
| An approval of a sealed record | Any | No copy that answered may have a log that ends at the seal and has no damaged entry |

A block's report is legitimate while its last copy is cut off, and may be approved just after that copy returns. So the check applies to the deletion, which is what loses keys.
14,400 schedules from seed 1,000,000 passed, with 686 checked deletion requests, repeats included, and 1,151 approvals of sealed records. During the faults, a gap's deletion is not checked.
Without the primary's last repair and last salvage, the block check failed one of 3,000 schedules, so scripted tests remain the mutants' guard.

The block check still accepts a gap in a file that had any damage, a gap over approved keys, and any block of a partition with a corrupt table in the archive.
The promise check already compared each report's times with the clients' record.

The first version of the third row was wrong: with a verified witness it refused the approval even of an entry that no log had intact. That failed 6 of 25,000 schedules from seed 1,000,000.
