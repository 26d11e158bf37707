# A crash just after a block's deletion leaves a lone survivor without reads (row 5105, open)

**Found by** an independent test of the fix of row 5103, whose regression it is.

**Symptom.** All processes were killed within 0.3 s of a confirmed deletion (three runs of three). The members and one node returned, and that node answered `TRYAGAIN` for another, proven partition.
With 1.5 s before the kill, it served.

**Cause.** A deletion must be held by enough nodes before any learns of it. A new leader knows that only from a later entry, or from the survivor's disk.

**No fix was built, and no test shows it.** The fix of row 5103 stays, because a proven rebuild otherwise brings back deleted keys. The alarm names the remedy, which is to start more nodes.
