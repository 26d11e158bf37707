# `scrub` counts blocks as unrepairable that are salvaged seconds later (open)

**Found by** an independent test of lost blocks.

**Symptom.** `scrub` exits with 3, and a second run finds nothing.

**Cause.** A node counts a block once no peer has an intact copy of it. The primary salvages its keys afterwards, and tells neither the backups nor the leader
whether it has attempts left. A fix needs that report, and has not been tried.

**Test.** `TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave`.
