# Launching 400 processes

Time to writable counts from the start of the survivors' processes, so the launcher is inside the headline number.

## Method

`salvor local start nodes` on 400 nodes, 32 cores, with other work on the machine. The node was the real binary
(cluster file, listeners, fault layer, Pebble's and Raft's package initializers) with a server that only logs one
line. Time is from the command's start to the last such line; variants alternated, five runs each. A node used
19 ms of CPU to get there, so the floor is about 400 x 19 ms / 32 = 0.24 s.

| Variant | Median (range), s | Launcher CPU, s |
| --- | --- | --- |
| One locked thread per child, which also waits for it | 0.353 (0.325-0.385) | 0.63 |
| 32 permanent forking threads; children reaped when polled | 0.334 (0.316-0.394) | 0.45 |
| The same with 8 threads | 0.338 (0.292-0.403) | 0.39 |
| 8 threads, collector off in the launcher | 0.288 (0.263-0.335) | 0.27 |
| **32 threads, collector off in the launcher** | **0.231 (0.222-0.301)** | 0.26 |

The wrong guess was that 400 threads were the cost; removing them gained within the noise. Running everything with
`GOGC=off` gained a third, and turning the collector off in the launcher alone kept all of that gain. The likely
cause: Go forks with vfork in a raw system call, which a stop-the-world pause must wait for, and on a saturated
machine the child waits for a core before it can exec. What remains is each node's own start-up, of which the
cluster file is 4.5 ms (`cluster-file.md`).

## Other decisions

- **Parent death.** `Pdeathsig` fires when the forking *thread* exits, and Go ends a thread whenever a goroutine
  exits while locked to it. So forks run on threads that are locked forever.
- **Process identity.** A PID file holds the PID, the start time and the boot ID. A zombie counts as exited only
  when it has no other thread: until then a write can still land, after a power cut has reverted the files.
- **Simultaneous faults.** A loop of SIGKILLs lets later targets see the first ones' connections close, and start
  failovers that a power cut would not allow. All targets are frozen first.
- **Ports.** Binding port 0 gives an ephemeral port, which an outgoing connection can take while the node is down.
  Probing for free ports misses stopped clusters. One 127.x.y.z address per cluster needs no state, but breaks
  `redis-cli -p PORT`. So a per-user directory links to every cluster file, and allocation skips their ports.
  Deleting a cluster's directory releases them.
