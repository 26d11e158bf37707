# The Spin model

**Problem.** Replication, fences, seals and leases interact, so a model of each alone would assume what
the others must prove. But one model with message queues, clocks and epoch counters seemed too large to
search, and the tests must build a verifier for each of 43 removed guards.

**Choice.** One model of the partition, with a bound on each kind of event, so that a search pays only
for the faults that it enables. Registration is a second model, because the partition sees only its two
results: the generation and the tail state. Queues, clocks and counters were rejected on paper, not measured:

- *No queues.* A follower keeps the newest log sent to it, and a primary the highest answer sent to it.
  Both outlive their sender, and no step has to use them. That covers loss, delay and reordering.
- *A log is one integer*, with a digit for each decree. Equality is the digest check.
- *No run IDs or epochs.* One bit says that a grant's run has ended, so executions that differ only in
  their past reach the same state.
- *No clocks.* A lease has three levels, and time passes only while the leader waits for a holder.
- *Only stale reads are tracked.* A read that begins on the newest state cannot break P4.

With one write, one timeout gives 5,319 states and three give 641,055.
A second write multiplies one timeout's count by 3.7. One power cut with a lie has 28,694 states; a
timeout beside it makes 822,007. So the tests use ten bounds of at most 3 million states, each with a
different mix, and not one bound with every fault. They take about 70 s on two cores.

**What failed.**

- *Removing the clipping of evidence broke nothing* in 5,285,911 states with two writes. To displace an
  acknowledged write, the void log must be longer than it, which takes three. The property list had a
  gap: a former primary tells a client that a void write was not applied, so reviving one is wrong by
  itself. With `p4_no_void_write` the counterexample needs one write.
- *Applying Assignments out of order broke nothing* with one timeout (344,092 states). Across ballots the
  promise already refuses the old record. The order matters within a ballot, and the counterexample
  takes a second timeout.
- *The floor never changes a decision within the fault model*; `floor_attainable` asserts that. Its
  counterexample needs two lying disks in one write set.
- *The first registration model failed with every guard in place.* A new disk's first run sends Register
  and crashes. The second run's completion is ignored, since it proves no continuity, and the run
  registers. Then the first Register arrives: it is neither the current nor the previous run, so it starts
  a generation and ends the healthy run. No write is lost, but a witness is. The model first assumed
  that no Register is so late. Now a Register without continuity names the run that it replaces, and the
  assumption is gone: every Register stays deliverable forever, and `run_stable` holds. That and the two
  steps of the mark rule took `identity` from 1,578,938 to 2,971,068 states.
- *A crash during start-up lost a verified tail*, and the model did not notice, because it checked only that a
  verified tail is complete. `crash_keeps_tail` is the converse. It needs both halves of the repair: accepting
  the last run's mark, and storing that mark again before the identity is written.
- *`Ack.Since` has no counterexample here.* The model passed without it, since a modelled follower never shortens
  its log within a ballot. It is modelled for fidelity, and a Go test guards it.

**What the model accepts.** A seal can end at an uncommitted entry that one copy holds. If that disk is
wiped before another has assembled, the partition needs an approval although two copies hold every
acknowledged write. This is the price of keeping the longest witness, and `progress` exempts it.
