# The split of `Replica`

**Problem.** `Replica` had 325 methods in 43 files, and its `Host` 28. Any of them could change any state: the salvage wrote the flush slot, the approval wrote the
retry time of the checkpoints, and the evaluation of a condition appended to the log. Hashes and lists would have joined that type.

**Design.** The replica keeps the log, the roles, replication and assembly. Eight packages own the rest in private fields. They import each other in one direction:
`install`, `deletion`, `checkpoint`, `salvage`, `approval`. A call against that direction goes through an interface of the caller.

| | Before | After |
| --- | --- | --- |
| Methods of `Replica` | 325 | 212, of which 6 are new features and fixes, and 24 callbacks of one to ten lines |
| Methods of `Host` | 28 | 20, and 4 each in `component.Runtime` and `kv.Clock` |
| Largest component | | `checkpoint.Scheduler`, 49 |

| Option | Outcome |
| --- | --- |
| A shared struct of log, record and committed point | No indirect call, but every component could write it. Rejected without a build |
| A Go interface for the state machine | A pointer passed through it escapes, which costs an allocation for each write. `kv.Machine` is a concrete type with six exported methods |
| Closures for the results of reads | A handler interface on the request's own state spares one allocation for each read |
| **A read-only view** | Chosen. Its indirect calls first cost 26 ns for each commit (353 to 380 ns, best of nine), because each Ack asks for the next approval step. The usual case now skips the view |

`BenchmarkRequest` has one request in each commit. Nine alternating runs on a loaded machine, in ns (best, median, worst), show no difference beyond the noise:

| Request | Before | After | Allocations |
| --- | --- | --- | --- |
| `SET` | 645, 848, 985 | 579, 748, 914 | 0, as before |
| Conditional `SET` | 727, 1,015, 1,240 | 775, 987, 1,255 | 0, as before |
| `GET` from memory | 176, 298, 320 | 165, 251, 285 | 1 instead of 2 |

**Equivalence.** Before and after each step, 135 random schedules and at least 1,540 runs of incident scripts had the same trace, event count and next random number.

**What went wrong.** A script moved the mutation rows by their text, and four matched other code. They showed as surviving mutants. A row that had matched another
guard would not have, so the old and new file of each moved row were compared.
