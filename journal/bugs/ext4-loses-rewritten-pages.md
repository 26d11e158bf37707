# ext4 loses a page that is written again after a failed writeback

**Found by** `test/kernel`, on its first run on Linux 6.18. It had passed on Linux 7.3. Three tests failed on ext4, and two of them did so on 877d2b1 too.
A node fetched a table, the writeback failed, the node wrote the blocks again, and the sync succeeded. After a remount the table lacked them.

**Cause.** ext4 allocates new blocks as an unwritten extent, and converts that when the writeback succeeds. After a failure the extent stays
unwritten, and so reads as zeros. A later buffered write to the same cached page does not convert it. That explanation fits the
observations and the fix; the kernel was not traced. Every retry after `ENOSPC`, and every process that inherits such a file, was exposed.

**Fix.** Before a buffered write, `vfs` asks with `FIEMAP` whether ext4 has an unwritten extent there, and if so writes whole sectors with `O_DIRECT`.
Evicting the pages lost, because that is advisory and skips mapped pages (row 64). A check at the sync lost, because the pages may be gone by then.

**Tests.** `TestIncident41NodeRejoinsAfterFsyncReportsNoSpace` and `TestIncident38TableFetchDoesNotTrustThePageCache`, unchanged, and
`TestIncident38WriteToAStalePageStoresAllOfIt`. The last has the same assertion, and now touches its two appended sectors with one write: with two,
the first evicts the second's stale page. `TestSeparateWritesToStaleAppendedPagesAreDurable` covers two whole writes. All need a kernel with this behaviour to fail.

**Cost.** One `ioctl` for each write. An append to a page that is under writeback is a direct write.
