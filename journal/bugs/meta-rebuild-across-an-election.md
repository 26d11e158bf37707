# `meta rebuild` failed if the leader crashed

**Found by** `TestLeaderCrashChangesNoAnswerAndNoRecord`, once it covered this command, and by a review.

| Crash | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Before the rebuild is stored | Running nodes "did not answer", with the advice to name them as gone | The new leader asked only the nodes that had connected by then | It also asks each new connection |
| After it is stored | "Nothing to rebuild", exit code 1 | The resent request found no halted service | The tool first reads the status. If that was halted, the request gets the stored result, since only a rebuild ends a halt |

The rollback schedules found a sibling of the first. The leader asked each node's newest connection, also after it had closed. A node whose duplicate had
connected and ended was therefore never asked. A closed connection is now forgotten.

A second request that arrived while the first awaited its commit stored a second rebuild. That erased the first one's entry, which the nodes had seen, so the
service halted again. It now waits for the first (`TestSecondRebuildRequestAwaitsTheCommitOfTheFirst`).

They also found a refusal with "different bootstraps". A replaced disk had stored records, and crashed before it stored the cluster's definition, so it passed
for one of format version 1. It now belongs to the bootstrap of a disk whose records name its run.
That missed a disk which had lost synced writes, among them its definition, and whose runs no record names (rollback schedule 253, with the
[faithful disk model](row-149-overloaded-host.md)). `meta rebuild` was refused until that node was named as gone. Such a disk now belongs to the bootstrap
that knows its service epoch, which is random, and which format version 1 lacks (`TestDiskWithoutADefinitionHasTheOriginOfItsEpoch`).

**Tests.** That test, `TestRebuildAsksANodeWhoseDuplicateHasEnded` and `TestMetaRebuildTellsWhetherTheServiceWasHalted`. **Cost.** One more request.
