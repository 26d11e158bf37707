# One bad sector hid that a segment was an older version

**Found by** an independent test of the log. The node started and rewrote its log. With the right file put back, 160 of 160 reads were
refused.

**Cause.** Any other damage suppressed the refusal, so that random bad sectors would not cause one.

**Fix.** The scan counts what the damage can explain: one missing sector, one more for each bad sector after the last frame, and one for
each other frame with a zeroed sector. A segment that lacks more is refused.

**Tests.** `TestOlderSegmentWithABadSectorIsRefused`, with each kind of bad sector.

**Cost.** None seen: the damage sweeps pass with their former seeds.
