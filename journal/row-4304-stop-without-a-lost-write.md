# Row 4304: marks stop a partition that has lost nothing (open)

**Found by** a review of the simulation's oracles. One permitted a stop inside the fault model, without a mark of a known bug, if every witness of a seal had lost a frame that it had marked.
The [remote marks](remote-marks.md) journal has its seeds.

**Cause.** A mark shows that a log has lost frames, and not whether those had an acknowledged write. With a lying disk and a bad sector in the other witness's last frame, no evidence excludes a loss.

**No fix was tried.** The stop costs an approval, and loses no write. The schedules now count it, and mark it as this row. It did not show in 3,500 random, restore and duplicate
schedules of the present build, and no script shows it.
