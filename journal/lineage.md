# The lineage of the metadata log

## Problem

Eight open bugs (346, 347, 348, 391, 422, 522, 524, 543) had one cause. After a restore or a rebuild of the metadata, nothing identified the branch of a
record, a receipt or an archived object. The code inferred it from the size of a term, from wall clocks, and from lists of the last 16 starts and 32 leaderships.
Each such rule had a clock offset or a list length that defeated it.

**Invariant.** Every revision and every ballot belongs to one leadership, which a random stamp identifies. Whether it is of this branch is a lookup.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The order of revisions across rebuilds | A revision carries its service epoch: about 7 more bytes in each record | Skipping 2^24 terms. An unheard rebuild may have skipped more |
| A node's storage | Log records with the changed suffix. They precede the records and entries that depend on them, with no further sync | The identity file, which is rewritten whole, also on a full disk |
| A running node that has applied a foreign revision | Its run is refused, and its next one starts a new generation | A new generation within the run. The kept log can still grant that run a role, for a copy that is about to be emptied |
| When a foreign copy goes to quarantine | At the first record that is not suspended | At the node's return. A repeated rebuild could then no longer keep it |
| The end of the kept lineage in a forced rebuild | Its last leadership stays open | The heard end. A gone node that is one entry ahead would lose its generation and all copies that the entry changed |
| The archive | One object, which each leadership replaces before its first record | One for each change of the lineage, which would be an upload for each failover |

With 100,000 leaderships a node stores 4.6 MB once, and again at each reclamation of its log. An entry then adds no byte to a message or the log, a new ballot
less than 100, and an election less than 200 (`TestLongLineageIsStoredOnceAndThenByItsChanges`).

## What the first design missed

- **Random gaps are not monotonic over lost entries.** A leader that fenced before its first entry was committed could be above its successor for ever. A leader now waits for that
  entry. In a new epoch, a promise that no leadership of the lineage can have asked for is void. Voiding only those above the
  newest leadership was not enough: a second rebuild starts above a foreign promise, which then blocks a sealed record.
- **A record can be on the lineage and still be lost.** A forced rebuild keeps the newest *heard* record. Unheard nodes may have sealed and reopened the partition since, under ballots
  of the same lineage. `spec/reports.pml` has the counterexample. `Record.OmittedBallots` removes those ballots from `own_ballots`. At first such a copy still gave evidence, so an
  approval sealed at its position and then sent it to quarantine. The ballot of its last entry now decides both.
- **The replaced members can overtake the rebuilt ones.** With skipped terms their ballots stayed lower. With random gaps, a few elections put them above, and the archive follows the
  highest ballot. So the archive compares lineages before it takes a record.
- **A checked revision must not be checked again.** A node that adopts the kept lineage still has a confirmed revision of the omitted one, and no longer shows its fork. It would halt
  the service, so it omits revisions below the epoch of its lineage.

## Costs

`own_ballots` grows by one range, about 45 bytes of JSON, for each election since the fork, in every partition's report. `State.Leaderships` remains, with its bound: members compare
their Raft logs by it, and cluster version 3 has nothing else.
