# Pacing log syncs

**Problem.** At 10,000 operations/s, 400 local nodes used 18 cores, 5 of them in `fdatasync`, and the median write took
150 to 250 ms. Half of that CPU time was the kernel's write throttling, which showed a saturated disk.

A record is prepared by its second sync. Paced one by one, each sync wrote a frame and the previous frame's copy, in
two regions of the file. With 400 writers of 4 KiB on one disk, 1.5 s each:

| Before each `fdatasync` | Syncs a second | CPU for each |
| --- | --- | --- |
| Two buffered writes | 13,170 and 11,301 | 529 and 633 µs |
| One buffered write | 21,993 | 273 µs |
| Two direct writes | 17,762 | 253 µs |
| One direct write | 22,026 | 210 µs |

The local budget of 12,000 syncs a second was therefore all that the disk had.

**Options.** Direct I/O gains as much as one write does, but the fault layer reads each range before it is overwritten,
and would have to read it from the disk. It was not built. Pacing pairs needs no change of the log: the second sync
follows the first at once, so each usually has one write, and a record waits for one pause instead of two.

**Result.** At the same number of syncs, the median write went from 246 ms to 203 and 125 ms, and time to writable from
3.80 s to 2.87 and 2.74 s, on 24 disturbed cores. A node whose disk is slower than its budget never pauses, as before.

**Later.** A record now takes [one sync](one-sync-commit.md), and the default `sync_rate` delays none, also in local clusters.
