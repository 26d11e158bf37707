# EXPIRE uses up the reserve of a full cluster

**Found by** two independent tests, of the clients and of the core. The manual advises a full cluster to delete or expire keys. After
`EXPIRE` of about half of the keys, every partition was read-only for good, and refused `DEL` too.

**Cause.** An `EXPIRE` logs the whole value again, and only sets were refused on full disks.

**Fix.** On full disks such values may take a sixteenth of the partition's tables. They count as garbage, which makes a full merge due, and further
ones get `TRYAGAIN` until it has ended.

**Test.** `TestExpiriesFreeAFullCluster`. **Cost.** Expiring every key of a full partition takes about 24 full merges (modelled).

The first case still failed with 16 partitions: each node held the output of one merge, and had no room for the others'. A primary now gives
up such an output for a member with a lower ID. The share became 1/24. Deletes of 1,000-byte keys also used
up the reserve, so their keys count toward the same share. On real processes the first case then passed in two runs of three, and the second in its one run. Only the second has a test,
`TestDeletesOfLongKeysWaitForAMergeOnAFullCluster`. A first version made every delete wait, which closed the only way out when a merge has no room. A delete
whose value has eight times the size of its key is now always accepted, and any other after 10 s. A smaller margin for merges was a mistake too: in two runs
it left a cluster that no delete could free.

With 8 partitions on disks of 200 MB, the share still took the room of one merge step, whose size has a minimum. The reserve now has up to 16 MiB more. On real processes
with 8 or 16 partitions, expiring half of the keys had finished in one run of four, and now did in all twelve. Such a disk holds about 12% less.
`TestReserveOfASmallDiskHoldsTheRewrittenValuesAndTheirMerge` checks only the arithmetic: a simulation with one client did not show the bug.

**Row 180.** On disks of 50 and 100 MB, six runs of eight still failed, and one of them filled two disks. `EXPIRE` then gets `TRYAGAIN` until keys are deleted
(`TestDeletesFreeAFullClusterThatHasNoRoomForAMerge`).
In the failed run of the first case, every partition briefly became read-only, and one node stayed out with a full disk. The cause was not found.

The share ignored the free space, and its first value could have any size. A primary now also refuses an `EXPIRE` unless its disk has room for the first step of a full merge beside
twice the unflushed values. It does not know its backups' free space. The test above now requires that refusal. A new script on three real nodes with 8 partitions and values of 8 kB
did not reproduce the bug: with 50, 100 and 200 MB it finished in 10, 38 and 32 s before this change, and in 10, 48 and 12 s after it, one run each.

A further independent test found that the deletes' wait of 10 s began again after each flush, which enlarges their share. It now counts from the first
time that the share is exceeded, until a full merge (`TestDeletesWaitOnlyOnceForAMerge`).
