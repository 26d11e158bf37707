# A scrub skipped the blocks below a page that a read repaired

**Found by** an independent test of table damage.

**Symptom.** `scrub` reported every block as checked, and left three bad ones.

**Cause.** A verification lists a bad digest page in place of the blocks below it, and then reads its suspects again. If another task had
repaired the page in between, it was no longer bad, and nobody returned to its blocks.

**Fix.** Each block is either read, or below a page that the result lists as bad. The verification repeats its span until that holds.
Fetches and read-backs use the same function.

**Test.** `TestVerificationReadsTheBlocksBelowAConcurrentlyRepairedPage`. The first case repairs all four blocks.

**Cost.** One more read of the span in that race.
