# Checkpoint interval

`memory_table_size` and `log_size` set how often a node checkpoints. Larger values write less and replay more.
`bench/startup.sh 1 --set ...` ran once for each row, with 1,800,000 uniform writes of 256 B and three cold starts.

| Memory table, log | Log on disk | Time to writable, s | File bytes per write | Loopback bytes per write |
| --- | --- | --- | --- | --- |
| 24 MiB, 64 MiB | 80 MB | 0.40, 0.43, 0.42 | 8,784 | 2,534 |
| 96 MiB, 256 MiB (default) | 296 MB | 0.73, 0.76, 0.72 | 8,198 | 1,990 |
| 192 MiB, 512 MiB | 584 MB | 1.47, 1.57, 1.52 | 7,556 | 1,628 |

Bytes cover all three nodes. File bytes include the fault layer's undo log, and loopback bytes include requests
and replication, so only the differences between rows are due to checkpoints. The runs are too short for deep compaction.

Doubling saves 8% of file bytes and 18% of traffic, but uses three quarters of the 2 s allowed for a start. A
quarter saves 0.3 s for 27% more traffic. The default stays.
