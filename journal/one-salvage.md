# One mechanism for lost blocks

**Problem.** Three mechanisms kept the last copy of a lost block's keys: holding back, a private salvaged manifest, and quarantine. The first two
needed a handoff to that copy, which overrode health and placement. None could use an archive. A copy that had missed more than three seals
could not salvage at all, which failed `salvage_interrupted` in 2 of 8 runs.

| Option | Verdict |
| --- | --- |
| [The earlier design](approvals-and-retirement.md#the-single-damage-list): lost blocks in the record, a donor that writes a table, an import entry | New fields, messages and an entry kind. Before `upgrade finalize` the old mechanism would have to stay beside it |
| The donor sends a salvaged manifest | A new message, and each flush of the primary outdates the result. An archive cannot write one |
| **The primary assembles the donor's older copy, with the messages of an assembly** | Chosen. No new message or format, and the archive answers the same request |

A copy always switches, and moves what it displaces to quarantine. The primary asks itself, each other copy and the archive for the history through
the lost block's last write. It verifies the digest chain, keeps the entries of the lost ranges, fetches the overlapping tables, and installs the result with
a flush. A copy removes its quarantine item once its durable checkpoint has no lost block and no new deletion.

A node of 877d2b1 answers such a request from its present log, which is the one that it has held back or salvaged. So it donates to an upgraded primary
without knowing (`salvage_from_previous_binary`). An upgraded donor under an old primary waits in quarantine (`salvage_after_upgraded_donor`).

**Pruned seals.** The donor appends every quarantined entry that chains, also those that a pruned seal has clipped. They need no seal as proof, because
the chain ends at a position in the primary's manifest. `salvage_interrupted` and a stricter `return_after_pruned_seal` then passed 10 of 10 runs each.

**The cycle.** Finding a lost block's keys read the index with repairs, and each repair found keys. Now a pull only records blocks, and the repair above it
finds their keys with pulls.

**What it cost.**

- The source grew: 515 lines added and 266 removed, tests excluded. The aim was fewer. Holding back, the handoff and the private manifests were short, because
  they reused the failover. Asking donors, timing them out, and reading and releasing quarantine are all new.
- Steps 1 and 2 of the design remain. Records in tables of format 1 have no decree, so a deletion by decree would stand beside the present one.
- Keys answer `DAMAGED` until the salvage is installed, also on a primary that has them in its own quarantine. A lone reader salvages nothing.

**Wrong guess.** "Always switch" made a lone reader with every entry in its log answer `DAMAGED`, which an existing test caught. In a sealed partition, a pending
install with a further lost block therefore waits for the opening. That needs no state and no request.

The last round of attempts makes an approval take longer. Two schedules then ended between the approval and its effect, and failed their final
reads. A schedule now also requires that effect.
