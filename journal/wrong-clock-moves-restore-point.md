# One wrong clock at a cold start moved the restore point

**Found by** an independent test of the archive.

**Symptom.** With one clock 2 h ahead for 2 s, `restore --time` omitted up to 2,700 of 6,300 writes. With one 2 h behind and a rack down, it included later deletes.

**Cause.** Until the wall clocks agree, a primary dated its entries by its own clock.

**Fix.** Until then the leader sends the median of all readings and its own clock to each node that they contradict.

**Test.** `TestFirstEntriesAfterARestartIgnoreAWrongWallClock`.

**Cost.** One more field in an assignment. The times stay wrong until the agreement if the leader shares the wrong clock.
