# The page cache

## Problem

The fault layer failed exactly the sector that was bad, kept the writes of a failed fsync dirty, and had no
cache. Every test passed on it. On ext4, one bad sector cost 384 blocks, a resumed fetch published a file that
the device never got, and scrub read memory.

## Where the fix is

| Option | Verdict |
| --- | --- |
| `O_DIRECT` for all I/O | Needs aligned buffers and a cache of our own everywhere, and changes the write path. Not built |
| Each reader repeats its own failed reads | Four copies of the logic, and the models would need all four. Not built |
| `vfs.NewFile` adds the recovery to a `KernelFile`, which the operating system and the model both implement | Chosen. The simulation runs the same recovery code as production |

A direct read opens `/proc/self/fd/N` for the call. A permanent second descriptor would double the budget, and
switching the flag with `fcntl` would make concurrent unaligned reads fail or wait behind a slow sector.

A failed buffered write is repeated only if a buffered read of its sectors fails too. Otherwise an aborted
journal, or an injected write error, would be retried and hidden. The unwritten bytes of a bad sector become
zeros: they are lost already, and every format has checksums.

For bytes of an earlier run, a sync and `FADV_DONTNEED` were first chosen over direct reads, because a direct read leaves the
stale page in the cache and a later partial write then stores all of it. That was wrong: see the last section.

## The model

The data files hold the device's content plus the dirty pages, as before. The model stores only the differences:
a file for each unreadable sector, and one for each stale page. A failed sync finds the dirty sectors in the undo
log, moves their content to stale pages, and writes the old content back as an ordinary logged write. Power cuts
and lying disks therefore needed no change.

Residency is not tracked. Damage is cold unless it asks to be cached, which keeps `corrupt` deterministic and
its earlier meaning.

## What the kernel showed

`test/kernel` runs the same assertions on both models, ext4 and XFS. Linux 7.3, 4 KiB blocks:

| Question | ext4 | XFS | Model |
| --- | --- | --- | --- |
| Sectors whose sequential 4 KiB reads one bad sector fails | 32 | 32 | 128 |
| Buffered write of the whole bad sector | Works | Works | Works |
| Buffered write of a part of it, or of a short last sector | EIO | EIO | EIO |
| Overwritten sector after a failed fsync, from the device | Old content | Old content | Old content |
| Appended sector after a failed fsync, from the device | **EIO** until rewritten or remounted | Zeros | Either (`SyncFailure.Unreadable`) |
| Size after that and a remount | Kept | **The growth is lost**, although a later fsync succeeded | Kept |

The two bold results were not expected. The first guess for ext4's EIO was a pending writeback error that a direct
read reports once, and a retry was added. It changed nothing: `filefrag` shows that the extent stays in delayed
allocation. The retry was removed and the model gained the option. XFS's lost growth is not modelled, since it
drops only zeros that no sync confirmed.

With real processes, the tests of a table's cached bad sectors, the resumed fetch, the Raft log's failed fsync and
ENOSPC failed on both file systems before their fixes. They also found that the fault layer could not rewrite a
really bad sector, because its undo log read the old content first.

## A test that could not be killed

The FUSE servers first ran inside the tests' mount namespace. After a SIGKILL of the test, one server was the last
process in it. The kernel unmounts a dying namespace before it releases the process's descriptors, so the server
waited for ext4, which waited for the server. Only an abort through `fusectl` ended it. The servers now run in the
original namespace and receive the connection as a descriptor. Five runs killed with devices attached left none.

## Cost in the simulation

CPU time of 500 schedules, three alternating runs, on a machine with a load average of 150: 15.0 to 16.3 s with
failed fsyncs, evictions and denials, and 15.0 to 16.7 s without them.

## Advice is no evidence

Two calls that the proofs relied on are only advice. `FADV_DONTNEED` skips pages that any process has mapped, and ext4
with `data=journal` accepts `O_DIRECT` and reads the cache. The first lost committed Raft entries, and the second let a
scrub pass 18 bad sectors.

Eviction is gone from `vfs`, so no argument can rest on it. It had three users. The Raft log is now loaded with direct
reads of 1 MiB; it writes only whole sectors, so a stale page is harmless. The fallback for file systems that refuse
`O_DIRECT` is left only for those in memory. A table that an operator puts back is verified by the next fetch.

| Way to know that a direct read reaches the device | Verdict |
| --- | --- |
| Parse the mount options | Misses `chattr +j`, fscrypt and defaults in the superblock. Not built |
| `STATX_DIOALIGN` before each read | Chosen. The file system answers for that inode, with the function that its read path uses |
| The thread's count of device I/O for each read | A hole needs no I/O, and partial tables have holes. Used once, on a test file, where `statx` is silent |
| Read the block device through `FIEMAP` | Needs root. Not built |
