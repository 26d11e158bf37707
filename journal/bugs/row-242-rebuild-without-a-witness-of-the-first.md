# A second rebuild's report ended below the writes since an unseen first one

**Found by** an independent test. No node that a second `meta rebuild --gone` heard had seen the first. Its report matched 0 of 50 lost receipts.

**Cause.** The decree limit counted earlier rebuilds by the terms on the heard disks, so both rebuilds chose the same one.

**Fix.** The limit follows the term offset, which now [follows the clock](row-243-two-rebuilds-share-terms.md), at 2^20 decrees for each term. No
finite limit covers an unseen history whose clock was ahead, or that had more rebuilds. So the report, pending or approved, also names the ballots
of the present service, and puts every other receipt above its range at risk.

**Wrong guess.** A limit from the clock was first rejected, because each rebuild needs 2^44 decrees. It fits if each rebuild skips 2^24 terms.

**Tests.** `TestSecondRebuildWithoutAWitnessOfTheFirst`, `TestReportCoversAnUnseenRebuildWithHigherTerms`.

**Cost.** A report that was saved over 32 metadata elections ago puts newer writes at risk too.
