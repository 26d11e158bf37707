# Row 4304: marks stop a partition that has lost nothing (open)

**Found by** a review of the simulation's oracles. One permitted a stop inside the fault model, without a mark of a known bug, if every witness of a seal had lost a frame that it had marked.
The [remote marks](../remote-marks.md) journal has its seeds.

**Cause.** A mark shows that a log has lost frames, and not whether those had an acknowledged write. With a lying disk and a bad sector in the other witness's last frame, no evidence excludes a loss.

**Test.** `TestStopByMarksWithoutALostWrite` shows it inside the fault model, with a write that was never acknowledged. The schedules count it too, and mark it as this row.

**No fix exists for that case.** The third member is down, and may have stored the write, so a client may have its receipt. The witnesses and the holder have the same disks either way. That member's
return ends the stop if it has no later entry. The decrees in the marks could spare the other partitions of those disks, which was not tried. The stop costs an approval, and loses no write.
