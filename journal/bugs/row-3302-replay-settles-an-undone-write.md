# Row 3302: a replay applied a write that a later lost write had undone

**Found by** a check of [the invariant](../replay-invariant.md) on real processes. It loses random transactions of 1,500 hash tags, resends some, and compares each tag that no outcome lists for review with the result of
its commands in their true order.

| Symptom, each with exit code 0 | Cause | Fix |
| --- | --- | --- |
| `RPUSH l a; DEL l` left `a` in a list that had changed. An increment outlasted the reset of its field | The addition was applied, and the assignment omitted for the same later write | An assignment that follows a replayed addition to its key or element is `undecidable` |
| `INCR n` was applied after the resend of the later `SET n 0` | An increment adds to any value | It is withheld if a resent later transaction assigns its key or element |
| From a checkpoint, a lost `DEL` between two resent writes got no outcome | The copy that stood for it was withheld, and the resend of its last transaction then made it `already_present` | A request with a withheld copy keeps an outcome that needs a review |

**Test.** Five cases of `TestLostTransactionsAreReplayedOnceOrListed`. One of them had expected the wrong sum under `changed_since`.

**Not changed.** In four runs from checkpoints no tag differed. In four from logs 2 to 7 did, and the examined ones were of two kinds. The application had resent a pop ahead of the lost push. Or it had resent an increment,
which supersedes a lost assignment as any later write of the key does.

**Cost.** More transactions need a review: about 2% of those tags.
