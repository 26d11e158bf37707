# A second start with slow clocks deletes keys (row 4106)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md), which had caused it.

**Symptom.** The clocks started 2 h slow twice, and the first correction was unconfirmed. 100 of 100 keys with an hour to live, written after the second start, expired at its confirmation.

**Cause.** The leader took clocks that had gone back by the stored jump for corrected, and forgot the later time.

**First fix.** It treated that as a jump back, unless the stored jump was over 15 h. That left the loss for larger errors, and counted no time for the outage.

**Fix.** Clocks that start behind the stored time [bound nothing](row-2133-clock-invariant.md), whatever the distance. Relative expiries are refused until the clocks are stepped ahead by that distance, or an operator confirms them.
That covers a first slow start too, unless its outage was longer than the error.

**Tests.** `TestSecondSlowStartShortensNoTTL`, `TestStartBehindTheStoredTimeShortensNoTTL`. On real processes with clocks a day slow, 20 of 20 acknowledged keys expired before the fix. Now those writes are refused.

**Cost.** A wrong jump ahead that is corrected while the whole cluster is stopped looks the same, and needs `clock confirm`.
