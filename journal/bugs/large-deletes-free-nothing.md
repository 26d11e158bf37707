# Deletes of a few large values free no space

**Found by** an independent test of the core. On a full cluster, 160 MB of large values were deleted among many small keys, and `SET` stayed `READONLY` until a manual checkpoint.

**Cause.** Deletes were flushed early only above a thirty-second of the records, and a full cluster takes no other writes that would fill the memory table.

**Fix.** A primary with full disks flushes its unflushed writes once a second.

**Test.** `TestDeletesOfFewLargeValuesFreeAFullCluster`. **Cost.** More and smaller tables while a full cluster takes deletes.
