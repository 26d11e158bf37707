# Checks that excuse what the documents do not (row 153)

**Found by** a review of the tests.

| Check | Excused | Now |
| --- | --- | --- |
| The simulation's operator | It wiped a node that could not start on an unreadable log | The node must start (row 131) |
| The same | A lost block, after damage to any table of any partition | Only after damage to a table of that partition |
| The same | An approval, if any copy had a damaged entry | Only if an entry is intact in no log. A witness with a damaged entry counts |
| `TestRebuildKeepsEveryAcknowledgedWrite` | Up to 10% of the seeds, which left a partition unproven | None (row 112) |
| The holding-back mutant | It had been made coarser | Holding back is [gone](one-salvage.md) |
| `rolling_upgrade` | One binary had both roles | `rolling_upgrade_from_previous_binary` starts on `-previous-binary`, and CI runs `TestRollingUpgrade` against 877d2b1 |

The random schedules still do not tell whether a lost block was intact on some copy. The damage sweeps do, for the cases that they build.

The first version of the third row was wrong: with a verified witness it refused the approval even of an entry that no log had intact. That failed 6 of 25,000 schedules from seed 1,000,000.
