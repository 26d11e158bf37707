# The log's catalog

**Problem.** The log took its files from the directory listing. With the two newest used segments deleted, the rest was
a valid, shorter log: two such nodes sealed, and up to 3,500 of 3,500 writes were lost. A hole in the middle was noticed,
but the node then rewrote its log, so putting the file back restored nothing. Any file with a plausible name was replayed
or deleted.

**Options.** None was built to be measured; they differ in what they can detect.

| Option | Why not |
| --- | --- |
| Compare with the clean-stop marker or the mark only | Neither survives a power cut |
| Each segment's name holds its predecessor's number | Deleting the newest files together with the spares leaves a valid chain |
| An empty file whose name holds the last number | It does not tell the log's files from others, and two renames before one directory sync have no order |
| A header sector in each segment | It names no missing file, and is one more sector whose loss needs a rule |

**Choice.** A mirrored `catalog` lists the files. It changes when a spare is added or a reclamation ends, both off the
commit path. A new file is complete under a temporary name with the log's ID, then listed, then renamed. So start-up needs
no guess about the leftovers of a crash: a first draft took "unlisted, blank and numbered just above the last" for its own,
which also describes another node's spare. The ID takes the upper 24 bits of the sector's version field, since the header
had no free byte. The released program therefore refuses these sectors instead of erasing them.

Open refuses before its first write. An accepted loss skips one LSN, which the catalog records as prepared. Every later
replay then finds a hole until the log is rewritten, so a crash cannot forget the loss, and no flag is needed.

**What failed.** The first rule called every hole at the end of a segment an older version. Zeroed sectors look the same:
3 of 1,000 cases with random bad sectors were refused. The catalog now records how far each segment was written, and the
rule needs two missing sectors. That left 1 of 1,000, with two frames and both copies zeroed; the rule now also needs a log
without other damage. Both catalog sectors can be bad, too, and start-up then falls back to the listing. An unproven case
starts as no witness, which is safe but cannot be undone.

# Failed syncs

Overwriting a failed step with zeros was wrong on a page cache model: if the process dies first, or the zeros' own sync
fails, the next run replays what the device lacks. `TestRepeatedFailuresLoseNoPreparedRecord` found that as soon as the
model existed.

Evicting every segment before the replay is the simple fix, and makes each restart a cold one. But a run makes no progress
after a failed step until that step is written again, so only the last two frames and the gap behind them can differ from
the device. Start-up reads that range with `O_DIRECT`, and writes what is missing from memory.

A table is verified on the device before it is published if a sync of it has failed, if it was closed with unsynced writes,
or if an earlier run wrote it. Reading back every fetched table would double the I/O of each checkpoint.

A scrub that finds a bad sector first tries the page cache, which may hold the only good copy in the cluster.

# Cost

Milliseconds for each operation, three alternating runs at a load average of 18 to 33:

| Benchmark | 96aa0f9 | With the catalog and the device read |
| --- | --- | --- |
| `ConcurrentCommit`, 1 record | 0.22, 0.21, 0.32 | 0.22, 0.17, 0.28 |
| `ConcurrentCommit`, 100 | 0.26, 0.26, 0.41 | 0.28, 0.24, 0.31 |
| `ConcurrentCommit`, 5,000 | 3.0, 2.6, 3.7 | 4.0, 2.6, 3.5 |
| `Open`, almost empty | 0.51, 0.48, 0.39 | 1.4, 1.4, 1.8 |
| `Open`, 630,000 records | 119, 110, 117 | 133, 117, 133 |

Commits are within the noise. Start-up is slower by 1 ms, and by about a tenth with a full log. The likely cause, not
profiled, is the device read of the catalog and of the last segment's gap. Erasing with a recognizable pattern instead of
zeros would make the read of the gap unnecessary; it is not built.

The first version replaced the catalog atomically, with two more journal commits for each segment. With preallocation on
the committing goroutine and a saturated disk, 5,000 records took 9.6 ms a step (median of five) against 7.2 ms on 96aa0f9,
and 8.5 ms with the catalog overwritten in place, which is what ships.

# An unreadable catalog

Falling back to the listing was wrong: with the active segment deleted too, two such logs sealed below acknowledged writes.
Refusing to start was rejected, since no operator can undo bad sectors. The log now skips one LSN, as for an accepted loss, unless
a marker or a mark shows its end. An unreadable tail does the same: a start used to erase it before any file recorded the loss.

A second catalog file would have separated the copies without a new cluster version, but 877d2b1 would let it go stale after a
rollback. The copies stay in one file, with a gap of an odd number of sectors, so the size shows the layout.
