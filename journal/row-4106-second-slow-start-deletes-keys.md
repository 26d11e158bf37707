# A second start with slow clocks deletes keys (row 4106)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md), which had caused it.

**Symptom.** The clocks started 2 h slow twice, and the first correction was unconfirmed. 100 of 100 keys with an hour to live, written after the second start, expired at its confirmation.

**Cause.** The leader took clocks that had gone back by the stored jump for corrected, and forgot the later time.

**Fix.** It treats that as a jump back, so relative expiries count from the later time. A stored jump of over 15 h still counts as corrected.

A second test showed the loss again if the power cut came long after the correction, because the committed time was still that of the jump's start. The leader now commits the time about every second while a jump ahead lasts.

**Open.** Clocks that start over 15 h slow twice still lose such keys (`TestSecondStartWithClocksThatAreADaySlow`). Taking that for a jump back would refuse every relative expiry after an ordinary correction.

**Tests.** `TestSecondSlowStartBeforeAConfirmationShortensNoTTL`, `TestSecondSlowStartLongAfterACorrectionShortensNoTTL`.

**Cost.** A wrong jump ahead of up to 15 h that is corrected while the whole cluster is stopped needs `clock confirm`. Until then new relative expiries pass late.
