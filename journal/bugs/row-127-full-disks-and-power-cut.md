# Full disks stayed dead after a power cut

**Found by** an independent test of the log. All 8 partitions refused reads, with three intact copies up.

**Cause.** Entries in flight had used up the log's spares, so no replica could store the state that verifies its tail.

**Fix.** The file `reserve` holds space that no run uses. A start on a full disk empties it, and the node accepts no entry until it has
allocated it again. Keeping the last spare from entries was rejected: a full log would have stopped one segment earlier, before the
reclamation that frees space.

**Tests.** `TestFullDisksServeReadsAfterAPowerCut`, with three power cuts.

**Cost.** 8.1 MiB of each disk at the default `log_size`. Each recovery on a disk that stays full uses some of it: with a log of 512 KiB it
lasted for only one.
