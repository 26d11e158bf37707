# The split of `Leader`

**Problem.** The [first split](meta-packages.md) moved code but no state, and `Leader` grew from 261 methods back to 379. Any of them could change any
session or partition. The planner changed the leader through three callbacks.

**Design.** Each piece of state is a private field of one component. `newLeader` builds them in the order of `test/imports`, and each holds plain pointers to
earlier ones. A call against that order goes through `liveness.Observer`, `commit.StateMachine`, `routing.Leader` or a function argument. `Leader` declares
20 methods, and has no field other than a component. It embeds the eight components that answer operators, so its callers did not change.

| Option | Outcome |
| --- | --- |
| An interface of the leader for each component | Built for `rereplication`: 31 forwarding methods, each declared twice. Removed again |
| A struct of functions for each component | `markholders` and `planner` still have one. It needs a closure for most entries |
| **Pointers to lower components** | Chosen. It needs no adapter, and the compiler rejects a cycle. A component can call any exported method of a lower one |
| The planner returns the rebuild's steps as final actions | Not built. The rest of a plan depends on their results, so each would cost a second plan |
| **The plan pauses** | Chosen. `Plan` returns a `CallerStep`, and `Resume` takes its result. The threads of a mass recovery leave that step to the event loop |

**Method.** Each write to another component's field first became a method, within the one package. A temporary program then moved the declarations by their
types, and listed every remaining write and every call against the order. It was run again on each newer commit instead of a rebase.

**Equivalence.** 13,139 simulated clusters had the same digest before and after the move, and the two later steps were compared likewise. The digest covers the time
and the bytes of every simulated message, Raft entry and route, and the status, the partition list and the timings at each fault.

`BenchmarkMassFailover` fails over 48,000 partitions without I/O. Seven alternating runs on five cores show no difference beyond the noise:

| | Best, median, worst | Allocated |
| --- | --- | --- |
| Before | 383, 464, 507 ms | 514 MB |
| After the move and the planner's change | 384, 434, 502 ms | 494 MB |

**What was not achieved.**

- The move added 1,386 lines: imports, constructors, getters, and methods in place of assignments. `meta` had no duplicated logic of six lines to offset them.
- `planner.Progress` and the next Raft entry keep exported fields, which several components write.
- `settled` and `halted` remain two flags, because all four combinations occur and differ.

**What went wrong.** A component's method hides one of the embedded `leadership.View` with the same name. One such method failed to compile, and one recursed
without end. Four mutation rows still matched their text, but their replacements no longer compiled, which only a run of the mutants shows.
