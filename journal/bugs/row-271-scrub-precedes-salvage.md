# `scrub` counted blocks as unrepairable that were salvaged seconds later

**Found by** an independent test of lost blocks.

**Symptom.** `scrub` exited with 3, and a second run found nothing.

**Cause.** A node counted a block once no peer had an intact copy of it. The primary salvaged its keys afterwards.

**Fix.** A node recounts at each poll, and is not done while a salvage or a checkpoint may replace one of its lost blocks. The leader polls until all nodes
are done at once, so no new message is needed. An approved deletion does not count as a repair.

**Wrong guesses.** A wait without a bound did not end within 30 s with a hung archive store. A backup that waited for any pending checkpoint did not finish either,
because it keeps an offer that replaces nothing.

**The rest.** That fix waited 10 s in all, so a longer salvage still counted as unrepairable. The 10 s now start over while a replica receives, writes or
installs data for a lost block, unless its disk is full. They bound only the wait for a source that has supplied nothing. An archive whose first answer takes longer
counts as one that does not answer, as a silent node does after 2 s, although the primary waits 30 s for it.

Seed 57 of the new test showed that "all done at once" was wrong too: the backups answered one poll before the salvage was offered, and the primary answered it after the
install. The leader now polls once more if a finished scrub has both repaired and unrepairable blocks.

**Cost.** A scrub lasts as long as its salvages, up to `--wait`. Only counts and the end of the command change, and no data.

**Tests.** `TestScrubCountsASalvagedBlockAsRepaired`, `TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave`, `TestScrubAwaitsASlowSalvage`,
`TestScrubRecountsAfterALateAnswerOfThePrimary`.
