# A replay skipped writes above a report's end, or let them replace newer ones (row 502)

**Found by** an independent tester's reading, for the skipped item. The script for that showed the second symptom. Neither was run on real processes.

**Symptom.** Three rebuilds hear disjoint nodes. The second continues above the first's archived decrees, and the third cannot read the archive. The second's nodes
return, and quarantine writes above `last_decree` and outside `own_ballots`. A replay skipped an item with only such writes, without an outcome. From an item
that also had an earlier write, it applied them even to keys that had changed since the approval.

**Cause.** The selection of items ignored `own_ballots`. And a key counted as unchanged up to the lost write's decree, although the history continues at `last_decree` + 1.

**Fix.** Under a report with `own_ballots`, a replay reads the items above its end too, and a key must be unchanged since `last_decree`. The first change alone
would have replaced more newer writes.

**Wrong guess.** An unseen rebuild with higher terms does not show it: its nodes halt the service, and the next rebuild's report covers their decrees.

**Test.** `TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites`. The reports, items and receipts come from the simulation, and a stub evaluates the condition.

**Cost.** A replay may read more items after a rebuild.
