# Row 2004: the tests' clusters saturated the disk that they shared

**Found by** CI. Five drills timed out in one run: in `fill`, in `wait: healthy`, and in `approve_losses`. The same commit had passed twice on another machine. The logs showed slow syncs.

**Cause.** The drills run at once, with about 130 processes on one disk, beside other tests and the linker. Measured on a loop device with ext4 whose writes a cgroup limited, one run each on a busy machine:

| Limit | Written | Time | Drills that failed, of 18 |
| --- | --- | --- | --- |
| 2,000 writes/s | 3.4 GB in 145,000 requests | 72 s | 0 |
| 700 writes/s and 20 MB/s | 6.9 GB in 147,000 requests | 276 s | 7, in `fill`, with syncs of about 2 s |

So the result depended on the speed of the host's disk, which no test states. At such a latency a write outlasts its client's timeout, and the nodes rightly refuse it (see also [row 441](../write-admission.md)).

The timeout in `approve_losses` was not reproduced. That step's time is proportional to the disk's latency: it ended after 8, 20, 40 and 85 s with 20, 70, 150 and 300 ms for each operation, so about 450 ms would
exceed its 2 minutes. No hang was found in 66 runs of that drill, 18 of them with random stalls of up to 6 s.

**Fix.** `.ci/run` keeps temporary files on tmpfs, and the drills always do. Power cuts, bad sectors and slow disks were already simulated above the file system. Each operation of a small drill
takes 2 ms more, and of the promise check 1 ms, so that faults still strike during syncs. No timeout, load, seed or check has changed.

**Cost.** The tests need about 4 GB of `/dev/shm`. In CI, only `test/kernel` uses real file systems.

**Two faulty tests** showed in repeated runs under load. `TestPageRanksLossesAndKeepsTheFocus` could read the focus between a change of the nodes, which removes the reports, and the next diagnosis.
In seed 9, `TestInterruptedRestoreContinues` required no alarm 0.1 s before the retry that ends a true one. Each now waits for that event.
