# A saved report let `salvor check` tolerate later losses (row 348)

**Found by** a review of the fix for [row 242](row-242-rebuild-without-a-witness-of-the-first.md), and confirmed by a script.

**Symptom.** A report is saved after `meta rebuild --gone`. A second rebuild follows, and a third loses the writes since. With only the first report, `salvor check` tolerated
the 66 lost writes that followed the second rebuild.

**Cause.** The report puts each receipt above `last_decree` at risk unless its ballot is in `own_ballots`. That is meant for an unseen earlier rebuild, but every later one,
and every term after 32 elections, has such ballots too.

**Fix.** A write that was acknowledged under `own_ballots` follows the approval. The checker tolerates no write above `last_decree` that was called after it returned.

**Open.** Histories without such a write in that partition show no order. Comparing their times with `to_time` was rejected: `own_ballots` exists for leaders with
wrong clocks, and a clock that is behind would remove lost writes from the list to send again.

**Tests.** `TestOwnBallotsTolerateNoLossOfAWriteAfterTheApproval`, and `TestSavedReportToleratesTheLossesOfALaterHistory` for the open case.

**Cost.** None outside the checker.
