# Deletes on a full cluster

A node whose disk was full left its write sets. When all disks filled together, every partition became read-only, clients were told
"one live replica", and the deletes that would have ended it were refused.

## Who refuses what

| Option | Verdict |
| --- | --- |
| Let deletes use the log's spare segments | Rejected unbuilt. A delete frees nothing until it is flushed and merged, so it would only use up the space of control records |
| A ballast file | Rejected unbuilt. It would have to hold a memory table and a merge, and be written at each first start |
| Refuse values when any member is short of space | Rejected unbuilt. One full disk, which costs no write today, would block all of its partitions |
| Refuse when fewer than two members have space | Rejected by reasoning. A node's other partitions would still use up its reserve |
| Refuse on all partitions of a node that shares one with another that is short | Chosen. The leader lists those nodes in each assignment |

## What it took

Three or six local nodes with 24 partitions and `local limit --disk-free` of 100 to 350 MB were filled through RESP at full speed. Half of the keys were deleted, and
both steps were repeated. Each row was found by such runs, or by the simulation's `TestDeletesFreeAFullCluster`.

| Symptom | Cause | Change |
| --- | --- | --- |
| Foreseen | The log grows to `log_size` whatever it holds: 8 KiB for each sequential delete | Its limit is a quarter of the free space, and the memory table's an eighth |
| 77,400 deletes freed nothing | A full merge waits for 28% of garbage | 3.5% while the partition refuses values |
| Tables grew from 240 to 258 MB after the deletes, and stayed | All partitions merged at once, and each held its output | On a low disk, a node's primaries take turns. Counting a merge as ended 500 ms after its last step did not help: steps stall while a follower lacks space |
| 54 of 300 MB were not tables, and the disks filled completely | After large batches, segments and spares have 8 MiB each | Segments follow the lowered limit, and recycled files are released. The reserve is a sum instead of a maximum |
| A merge of 2.2 MB blocked the full merge for ever | A follower fetches only with twice that free | The primary abandons it after 5 s if there is garbage |

After the last change, four runs of two rounds had 34,133 deletes and no refused one, and tables shrank within 9 s. Values were
refused at 61% of a 100 MB disk and at 66 to 73% of 300 or 350 MB. The calculated limit for large disks is 89%.

Not solved: with 5 MB or less free from one moment to the next, a few hundred deletes succeed, and none if a large memory
table is unflushed. A node that overshoots and drops out keeps its old tables, and may lack the space to catch up.
