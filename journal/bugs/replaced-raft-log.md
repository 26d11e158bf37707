# Members committed into an unlinked log

**Found by** an independent test of replaced files. `raft/log` was replaced by a copy on three running members. After a power cut a drop was gone, and 20 of 40
writes read nil.

**Cause.** A member appended through its descriptor, and its scrub read the file under the name.

**Fix.** Before and after each append, the member compares the inode and size under the name with its own file. If they differ, it writes the log again from memory.

**Test.** `TestAppendFollowsTheNameOfTheLog`.

**Cost.** Two `stat` calls for each append.
