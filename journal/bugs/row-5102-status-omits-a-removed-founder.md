# Row 5102: `status` does not name the removed member that empty ones await

**Found by** an independent test of a record of requests. A member had been removed, and stayed in the cluster file. The others were wiped for a rebuild, and elected no leader. `status` said that every
member runs, and advised to start them on empty directories, which had been done.

**Cause.** Empty members found a group only with every voter of their cluster file, which is right: that voter may have the log. `status` probed the members of the nodes' newer list.

**Fix.** If all of those are empty, it names the voters that only the file has, and the step that ends the wait.

**Test.** `TestStatusNamesTheRemovedMemberThatEmptyOnesAwait`.

**Cost.** None. The command sees only its own cluster file.
