# CI in lanes, and mutants that share a binary

**Problem.** CI took 36 minutes on 32 cores. Its thirteen steps ran in series, and each of 880 mutants built its own test binary, an estimated 3.9 CPU-hours.
All figures below are single runs on a 32-core machine with other work on it, at a load of 20 to 100.

## Mutants

| Option | Result |
| --- | --- |
| A build for each row | The estimate above. It remains for the six rows that change constants |
| The mutated body as a function literal inside the original | 22 rows did not compile: a parameter such as `session *session` shadows its own type |
| **The mutated body as a copy beside the original**, which calls it if an environment variable names the row | 17 CPU-minutes for all rows with their baselines. Three rows take 29 CPU-seconds, nearly all for the build |

Both exist only in an overlay. `/*line*/` directives make the compiler name the row that it rejects; the other rows are then built without it.
A function that calls `recover` itself gets its own build, since `recover` returns nil one call deeper, which would count as a kill.

`-test.failfast` lets parallel subtests finish, and `-test.v` reports them only with their parent. `-test.v=test2json` reports each at once, and the harness kills the process there.
A survivor no longer runs its whole package for a hint, which cost 12 CPU-minutes.

Four rows survived soon after the change, and the harness was the first suspect. They survived a build for each row too: their tests had relied on cluster version 2, which had just been removed.

## Simulations

All incidents cost 700 CPU-seconds, and all schedules 320. The profile is flat: allocation has 25%, the simulated disk 18%, `checkReplicas` 8 to 14% and the copying of messages 8%.
The last two are checks, so they stay. Only the collector changed, measured with 300 random and 60 rollback schedules on 16 threads:

| Setting | Wall time | CPU time |
| --- | --- | --- |
| `GOGC=800` | 6.5 s | 36.5 s |
| **`GOGC=200`, 16 MiB of ballast for each thread** | 3.6 s | 33.1 s |
| `GOGC=200`, 32 MiB | 4.1 s | 32.6 s |
| `GOGC=400`, 16 MiB | 4.3 s | 33.0 s |

`GOGC=800` had also taken one mutant past its 4 GiB. Two cores cannot run 1,020 CPU-seconds safely within Go's ten minutes, so the default run is a sample, and CI runs every seed.

## Lanes

Each lane takes a fixed number of cores from a pool, through `taskset`, and waits until that many are free. The same list therefore runs in series on two cores.
The first whole run took 702 s. It ended with the race detector alone, which had started late and needed 430 s on 8 cores, so the longest lanes now start first.

`go test ./...` starts all packages at once, which [starved real processes](bugs/packages-starve-each-other.md) before. The simulations now lower their own priority, on eight cores or more.
Overload is deliberate in one lane, whose first run found [a bug](bugs/deposed-leader-with-a-stalled-disk.md).

**`testing/synctest` was not applied further.** The tests that wait longest (in `consensus`, `resp`, `router`, `web` and `test/process`) use real sockets or processes, on which a
bubble's clock does not advance. Only `test/process` was on the critical path, at 149 s, and four of its longest tests now run in parallel.

**Failures of the first whole runs.**

| Failure | Cause | Fix |
| --- | --- | --- |
| A data race in an S3 upload | `net/http` read the body while the client rewound it for a retry | Each attempt detaches its body |
| `checksum_of_raft_header` survived once | Its property test had a random seed | A deterministic test, and a fixed seed for all mutants |
| `archive_server_is_asked_again` survived | The test depended on which node read first | It repeats the diagnosis for each node |
| `rebuild_exempts_no_rival_rebuild` survived | The fixture gave both rebuilds one epoch, which a newer guard detects | The epochs differ |
| `TestStaleMemberDiscardsTheEntriesOfItsOwnLeader` timed out in the overload lane, beside other load | Handshakes between members of one process timed out, and each leader lost its lease of 400 ms | The two tests with that fixture run on the clock of `synctest`. The package's other tests still use the real clock |
