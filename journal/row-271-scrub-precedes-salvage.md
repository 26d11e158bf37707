# `scrub` counted blocks as unrepairable that were salvaged seconds later

**Found by** an independent test of lost blocks.

**Symptom.** `scrub` exited with 3, and a second run found nothing.

**Cause.** A node counted a block once no peer had an intact copy of it. The primary salvaged its keys afterwards.

**Fix.** A node recounts at each poll, and is not done while a salvage or a checkpoint may replace one of its lost blocks. The leader polls until all nodes
are done at once, so no new message is needed. An approved deletion does not count as a repair.

**Wrong guesses.** A wait without a bound did not end within 30 s with a hung archive store. A backup that waited for any pending checkpoint did not finish either,
because it keeps an offer that replaces nothing.

**Cost.** A scrub that finds a lost block waits up to 10 s on each node. A salvage that ends later still counts as unrepairable.

**Tests.** `TestScrubCountsASalvagedBlockAsRepaired`, `TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave`.
