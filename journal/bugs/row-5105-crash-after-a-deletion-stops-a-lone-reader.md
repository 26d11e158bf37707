# A crash just after a block's deletion leaves a lone survivor without reads (row 5105, open)

**Found by** an independent test of the fix of row 5103, whose regression it is.

**Symptom.** All processes were killed within 0.3 s of a confirmed deletion (three runs of three). The members and one node returned, and that node answered `TRYAGAIN` for another, proven partition.
With 1.5 s before the kill, it served.

**Cause.** A deletion must be held by enough nodes before any learns of it. A new leader knows that only from a later entry, or from the survivor's disk.

**Fix of most of the window.** An idle leader proposed no further entry. It now proposes one at its first tick after the confirmation, in a cluster whose proof may omit a node.

**What stays open.** A crash between the two entries. The first cannot say that the nodes hold it, since they store it afterwards, and the members' log is the same whether they have or not. A new leader that
served the survivor regardless would let a proven rebuild bring back deleted keys (row 5103). Withholding only the affected partition would need assignments that omit a committed record. The alarm names the remedy, which is to start more nodes.

**Test.** `TestLoneSurvivorReadsAfterACrashThatFollowsADeletion`, with the open case as an expected failure.

**Cost.** At most one more metadata entry for each approval and deletion.
