# The invariant of a replay

## Problem

The replay had had over a dozen bugs, each patched for its case. Rows 1020, 2102, 2111 and 2112 share one shape: something that is no later write settled a lost write,
or a later write went unseen. The stand-ins were a lost block, a duplicate checkpoint that nobody read, a resend, and an item's own decrees.

## Invariant

Each lost write that an item has intact gets exactly one outcome, and only evidence settles it.

| Outcome | Evidence | Code, in `internal/operator/replay` |
| --- | --- | --- |
| `applied` | The key has no write above the decree at which any approval of the write has continued the history, and no lost block can hide a later lost write | `limitSince`, `lost_blocks.go` |
| `superseded` | An item of the same branch shows a later state of that key | `orderVersions`, `sources.go` |
| `changed_since`, `merged` | The later write repeats no earlier lost transaction | `resends.go` |

Anything else needs a review. A purge runs the same code as a dry run, so it keeps the items of such a write.

## Options

| Option | Verdict |
| --- | --- |
| Keep the lost block as a candidate write, and lower its priority | Not built. It still needs a decree, and each choice of one is wrong for some set of items |
| Read a second equal checkpoint only for the first one's bad ranges | Not built. It covers row 2112 alone, and needs a second kind of cursor |
| A lost block is a doubt about a key, which other checkpoints and logs can remove | Chosen. One rule covers equal, older and newer checkpoints, and logs |
| Repair quarantined tables from former copies | Not built. Two checkpoints of different ages share few files |

## Wrong guess

The bound on the key's last change was first applied when a write is sent. A write that stands in for an erased delete borrows the delete's bound, which that lowered again.
`TestEachKeyGetsItsNewestWriteOrAReview` found it at seed 2447. Each write is now bounded when it is read.

## Test

`TestEachIntactLostWriteHasOneOutcome` draws a history, a loss, an optional fork, later writes, and up to four items with logs, checkpoints and bad blocks. It computes
from the history what the items can show. It fails on the earlier code at its second case, and passed 100,000 random ones on this.

## Limit

A checkpoint does not list the keys of a transaction. Their common prefix bounds them ([row 3303](bugs/row-3303-lost-block-splits-a-transaction.md)).
