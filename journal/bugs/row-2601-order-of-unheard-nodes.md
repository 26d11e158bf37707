# Row 2601: the order of the cluster file prevents a repeated proof

**Found by** an independent test of the documented limits. Two nodes had joined in another order than the file's, while the only node of a later forced rebuild was down. With all five intact disks
back, the repeated rebuild proved nothing, and every partition needed an approval.

**Cause.** The forced rebuild numbers the names that no heard definition has in the order of the file. The log, and the records on those disks, use the order in which they joined.

**Fix.** Each registration already has the ID from the node's own definition. If that differs, and neither ID has had a run or a copy since the rebuild, the leader exchanges the two names first
(`meta/registration/node_ids.go`). The repetition then finds the IDs of its log.

**Rejected.** Mapping the IDs in the repetition: they are in every record, event and mark, and on the returned disks. Leaving those names without IDs: the joint roster of row 2103 needs them.

**Test.** `TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder`, on real processes.

**Cost.** It needs cluster version 5. An ID stays as it is once an empty node has registered with it, or an approval has given it a copy.
