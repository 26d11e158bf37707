# `--clock-step after` omits the writes since a confirmation (row 3402)

**Found by** an independent test of the fix of [row 2133](row-2133-clock-jump-expires-keys.md), which had caused it.

**Symptom.** A restore to 12 s after `clock confirm` exited with 0, and lacked 1,120 of 1,330 writes.

**Cause.** A marker ended up to 5 s before its jump, so the reader converted the requested time for 20 s beyond it, when the entries already had the corrected times.

**Invariant.** A time is converted only up to the last time that a marker covers, or if the archive ends within the jump. The slack only decides whether to ask.

**Fix.** A node renews its marker before every batch, and stores the time of a confirmation. Two more cases had the same root. After a jump back, a time between the end of the jump and the times of its entries
was not questioned. And `after` omitted the last writes of an idle partition that had been dated ahead; it now includes whatever precedes the step, and names a gap where nothing shows a write's side.

**Test.** `TestRestoreAroundTheEndOfAnIgnoredJumpIsExactOrRefused` draws histories for jumps of seconds and of hours that a confirmation, a restart or the loss of the cluster ends.

**Cost.** Two more requests for each batch while a jump is ignored. After a jump back, a partition without a later write can report a gap although it is complete.

**Withdrawn.** This was a bug of the attempt on [row 2133](row-2133-clock-jump-expires-keys.md). Its code and tests were reverted with that attempt.
