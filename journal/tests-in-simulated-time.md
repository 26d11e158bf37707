# Tests with sockets run in simulated time, and CI has no stages

**Problem.** CI refused five of eight submissions, mostly because tests bounded liveness by the wall clock on a host that withholds CPU time
([6100](bugs/row-6100-tests-fail-on-a-starved-machine.md), [6500](bugs/row-6500-host-contention-fails-the-race-lane.md), [5513](bugs/row-5513-overload-lane-starves-its-load-generator.md)).
Each patch made the tests weaker or CI longer: timeouts of minutes, retries after a stall, and four stages that took 27 minutes.

**Invariant.** A time limit is asserted only on a clock that stands still while the machine is slow.

All times below are single runs on 32 shared cores, at a load of 30 to 120.

## The network

`testing/synctest` advances its clock only while all goroutines wait on its channels, which a read from a socket does not.

| Option | Result |
| --- | --- |
| `net.Pipe`, or an in-memory library such as gRPC's `bufconn` | Not built. No descriptor, so the event loop, `MSG_PEEK` and `SIOCINQ` would each need a second implementation, and the tests would run that one |
| Loopback TCP, polled at ticks of the simulated clock | Not built. The kernel may defer delivery and has real timers, so the simulated clock would race it |
| **Unix socket pairs, with waits on channels** | The kernel delivers within the sender's call. The product needs four seams: a dialer for an address, the poller's wait, `TCP_INFO`, and the boot clock |

The dialer is a table in `resolver`, through which every dial already passed. A field would have had to cross the public client, the directory, the
operator's client and the server. Waking first polled all waiting descriptors after each operation; epoll replaced that for whole clusters. Its gain alone was not measured.

What it cannot do:

- A request takes no time. Five tests had relied on some, and a closed loop without a pause stops the clock.
- A goroutine that waits for a `sync.Mutex` stops the clock too. `consensus` therefore has channel mutexes where a test stalls the holder. Slow syncs on all files of a node deadlocked on the log's mutex.
- Go 1.26's race detector can crash if two threads run the timers of a bubble, so it runs them with `GOMAXPROCS=1`. `consensus` then took 304 s, and 93 s with a process for each test, four at a time.
- The order of goroutines still varies. One test of the router failed 1 of 30 runs, because two sources of routes were equally valid.

`internal/server` now runs three members, five nodes and 64 clients, and bounds each write at 1 s during a kill, a freeze, a cut or a rolling restart. That bound
was a wrong guess for a cut between the nodes alone: the probes find it after about a second, and the slowest write took 1.11 s.

## `go test ./...` on a real disk (row 7040)

`TestInstalledBinary` starts 15 clusters at once, beside those of the other packages. CI had them on tmpfs, and the README's command on one disk, whose syncs took 2 s.
They are now always on tmpfs. The in-process servers stay on the real disk, whose latency their clock does not see.

**The missing proof was a bug of the product, row 7044, which is open.** The test failed in 3 of 24 runs on a real disk. A node stores its ID two syncs after its registration,
and the test killed the last one within that time. After the forced rebuild, that node registered first, with the ID of its index in the cluster file, so the node that had that ID in the
log could not [get it back](bugs/row-2601-order-of-unheard-nodes.md). With a slow disk and that order of starts, it shows in 15 of 15 runs. Delaying such a registration only narrows the window, and
storing the ID earlier only moves it. A fix must exchange an ID that has a run but no copy, or map the IDs in the repetition.

## Lanes

The stages kept the lanes that compute from those that wait in real time, and left most cores idle during the latter. Now the former run with `SCHED_IDLE` on all cores but those of
the busy loops. Dividing the cores in two was rejected for the same idleness. The mutants are divided likewise, and a test with all guards has no timeout there.
The first form also split `go test ./...` into seven lanes. A review noted that nothing then ran the README's command as users do, so that is one lane again, after all others.

| Part | Cores | Time |
| --- | --- | --- |
| `test/process`, half of it in series, four tests at a time, without MinIO, Valkey and Prometheus | Any | 245 s, at a load of about 100 |
| The same, all parallel, eight at a time, with those | 8 | 78 s, at a load of 45 |
| Lane `race_processes`; `realtime_mutants`; `race_tools` | 8; 4; 4 | 236 s; 288 s; 244 s |
| The drills with the race detector; the golden directories | 8; 8 | 133 s; 278 s |
| `test/runbook`, with `TMPDIR` on the real disk | 2 | 135 s |

**Not explained.** `TestIncident37BadSectorsInOneFolioOfTheLogLoseNothing/xfs` failed once: a restarted node did not register within 60 s, and then stopped cleanly. 84 further runs on ext4 and XFS passed.

## The weakened checks (row 7041)

| Check | State |
| --- | --- |
| Suspended default timeouts, and retries after a stall | Restored in simulated time. `stalltest` is deleted |
| `hasSecondBranch` of the random restores | Restored. The test had read the last confirmed entry a second before the restore, so a registration of the original service counted as a second branch, and excused the missing proof. It now reads it afterwards, and again requires that one node confirms no entry |
| Clock corrections without an operator | Not restored. The product needs the confirmation, which is row 4107 |
| All drills at once beside busy loops | Not restored. The drills assert rates and timeouts of real processes, and have no equivalent in simulated time yet |
