# One wrong clock at a cold start moved the restore point

**Found by** an independent test of the archive.

**Symptom.** With one clock 2 h ahead for 2 s, `restore --time` omitted up to 2,700 of 6,300 writes. With one 2 h behind and a rack down, it included later deletes.

**Cause.** Until the wall clocks agree, a primary dated its entries by its own clock.

**Fix.** Until then the leader sends the median of all readings and its own clock to each node that they contradict. At first a node
that agreed with the leader was exempt, so one wrong machine that ran both still misdated entries. Now most readings overrule the two, if they are over 2 s
ahead or a minute behind: late readings look like slow clocks.

**Test.** `TestFirstEntriesAfterARestartIgnoreAWrongWallClock`, `TestMostReadingsOverruleAClockSharedWithTheLeader`.

**Cost.** One more field in an assignment. Until the agreement, an assignment also takes one pass over the readings.
While the readings do not overrule a primary and the leader, entries have the primary's time.
