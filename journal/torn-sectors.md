# Writes that tear within a sector

**Problem**, found by reading. The [one-sync commit](one-sync-commit.md) tells a torn write from damage by a sector's intact earlier content. That assumes atomic writes of 4 KiB, and NVMe may promise
only 512 B. A mix of old and new blocks failed its checksum. With a valid header copy, an entry that nobody had acknowledged then looked damaged, which could cost an approval.

**Design** (d9874258, cluster version 6). Each 512 B block ends with an 8-byte stamp: the file's number, and a hash of it and the block's address. The displaced bytes move behind the header, as in NTFS's update sequence.
Blanks have stamps too. A sector in which some blocks, and not all, have the valid stamp of an earlier file was never fully written. That counts only for a frame that nothing proves; in a proven one it stays a bad sector.
Start-up erases torn sectors, or a second tear would leave two generations with the current stamp. A file without stamps gets blanks before its reuse. The cost is 1.6% of a sector, and about 130 lines.

| Option, on paper | Why it lost |
| --- | --- |
| Two syncs where the device promises less than 4 KiB | Most devices promise that little, so nearly everyone would pay |
| Take a bad last frame for torn | One bad sector would silently lose an acknowledged write |
| Blank each file before every reuse | It doubles the log's writes |
| A checksum for each block | It shows which block is bad, but not why, unless it also names the file |

**Wrong guess.** The first rule took any earlier stamp for a tear. An existing test showed that a whole blank with one bad bit is damage, so the rule needs a mix.

**What remains.** The active segment and the two spares at the time of `upgrade finalize` can hold earlier sectors without stamps. The fault layer and the simulation still tear whole sectors only;
`stamp_test.go` tears blocks. Tests that search raw log bytes need `wal.RemoveStamps`.
