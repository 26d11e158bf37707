# With ascending keys, deletes did not free a full cluster

**Found by** an independent test of full disks.

**Symptom.** `SET` was refused 90 s after every key had been deleted.

**Cause.** The steps of a full merge follow the files of the oldest run, so the last one held all newer runs. A backup fetched it only with
twice its size free, which exceeded the reserve. The offer stayed, and blocked the merge of the deletes.

**Fix.** The margin of a merge is at most 1/32 of the node's tables, or 8 MiB. On a full cluster, a last step that has waited for 5 s gives
way to a new merge if anything has been flushed since.

`TestDeletesFreeAFullCluster` failed for a related reason when other changes moved its schedule. A reclamation of the log lifted the nodes just above
their reserve, so the deletes that followed the refusal were too few for an ordinary merge. Merges now treat a disk as full for one more minute.

**Test.** `TestDeletesReplaceALastMergeStepThatDoesNotFit`. The first case passed in both of its runs. In one of their eight rounds, on a busy machine, the deletes of a quarter of the
keys freed nothing in time, and those of all keys did.

**Cost.** A merge leaves less room for the log on a node with under 2 GiB of tables.
