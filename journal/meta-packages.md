# Splitting package `meta`

## Problem

`meta` had 8,600 hand-written lines, and `Leader` 297 methods. The stored formats, the recovery protocol and the text of reports
shared one namespace, and any step of a recovery could send a message, arm a timer or change a session.

## Decision

| Package | Lines | Net lines added | Content |
| --- | --- | --- | --- |
| `meta/state` | 992 | 72 | Replicated state, commands, stored formats |
| `meta/report` | 358 | 51 | Text and JSON of decisions, losses and histories |
| `meta/planner` | 1,049 | 283 | Fence, decide, seal, assemble, open: from a `View` to `Actions` with one deadline |

`meta` keeps 6,600 lines, and `Leader` 261 methods. The planner reads nodes through functions that are bound once for each
leadership, and reuses the slices of its `Actions`. A view that copies the state of each node was not built: it would compute
for every plan what most plans never read. `HoldsRole` takes its argument by value, since a pointer would escape to the heap.

## Evidence

- Each step left 400 random schedules identical. The digest covered the trace, every Raft command and every message from the leader to a node.
- A temporary benchmark failed over 20,000 partitions on one leader without I/O. Allocations went from 801,367 to 801,370 with
  assembly, and from 720,981 to 720,983 with direct opening. Its CPU time, in seven alternating runs on a loaded machine, had a median
  of 3.2 s before (2.6 to 3.9) and 3.3 s after (2.5 to 3.9). That cannot resolve a difference of a few percent.

## What was not achieved

- The aim was less source, and the result is about 400 lines more. The guess that there was much to delete was wrong: `deadcode` found no
  unreachable function in `meta`, and the logic that existed twice was four short pieces.
- `PlanNewCopy` still changes the leader during a plan. The planning of open partitions (drops, learners, retirement) shares
  that state with the rebuild, and stays in `meta`. So do the conditions of `status`, which read the sessions.
- `vfs`, `config` and `admin` hold both types that the protocol needs and functions that start I/O. The import test stops at
  these three, and forbids those functions by name.

## Open partitions

2072189 moved drops, evictions, drains, deletions, limits and handoffs to `planner/serving*.go`, so `Plan` takes any partition. That
made planning on several threads possible (`outage-timeline.md`). Of 300 random schedules, 291 stayed identical. The same landing
removed a delay of quarantine items, which probably explains the others.

- Learners and retirement stay in `meta`, behind `PlanLearners`, because they change the rebuild's queue. A thread leaves that step
  and `PlanNewCopy` to the event loop.
- The source did not shrink. The move and the removal of the prefetching add 8 lines net, and the threads and the compression 116.
  Each moved side effect needs a field of `Actions` and the code that executes it.
