# One corrupt inode took a node out of service

**Problem.** `EUCLEAN` from the lookup of one table was a local error, like `EACCES`. The node gave up every role until `fsck` had run.

| Option | Result |
| --- | --- |
| Count the error as a missing file | Not built. `unlink` and `rename` look the name up too, so the repaired table could never take it |
| Give the repaired table another name | Chosen. `vfs.NewRelocating` hides the name from the table store |

A corrupt directory gives the same error for every name. It must not count as the loss of all tables, so a file is relocated only
if the lookup of its other name works. The first version had only one other name, so a second corrupt inode of the same table was a local error again.
The suffix now repeats, and the longest name is the file.

**Result.** On three processes with `local deny --corrupt-inode`, the table was repaired within 5 s with every partition healthy, and a
scrub after a restart found no damage. The error was injected; no real file system was corrupted.

**Not covered.** `EUCLEAN` from a log file, or from a read of an open table, is still a local error.
