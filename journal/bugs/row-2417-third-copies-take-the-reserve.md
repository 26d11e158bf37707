# Third copies take the reserve (row 2417)

**Found by** an independent test that followed public reports of other stores, in one run of three.

**Symptom.** After the loss of a rack, the rebuild left the remaining disks full, and `SET` answered `READONLY` for good. It repeats with six nodes on a tmpfs of 150 MB each, 160 MB of values in
192 partitions, `log_size=16MiB` and `memory_table_size=6MiB`.

**Cause.** The leader and the nodes had separate formulas. A target kept a sixth of its data free, which exceeds the eighth that a large node reserves. But the reserve also has up to 16 MiB for a step of a merge,
a sixteenth of `log_size`, the unflushed entries and a hysteresis. On a small disk those decide, so the leader even gave copies to nodes that were already full.

**Fix.** Both use one formula. A third or moved copy is admitted only if its target would accept values afterwards, even after a refusal and with a full log and memory table. The spare bytes of `status` follow it.
A second copy, and a node's own copies, may still take the reserve: a partition with one copy refuses deletes too.

| Build, on real processes | Third copies | Writes in the minute after the loss |
| --- | --- | --- |
| 76fac1a5 | 170 of 192 | All refused from the third 10 s on |
| This fix | 0 of 192, and `rebuild_lacks_space` | None refused |

**Test.** `TestThirdCopiesLeaveTheReserveOfTheirTargets`.

**Cost.** On nearly full disks below about 10 GB, more partitions stay at two copies until space is added.
