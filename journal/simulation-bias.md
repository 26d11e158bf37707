# Biasing the simulation

**Problem.** In 3,000 schedules the random simulation missed 43 of the 99 protocol mutants, by their last recorded results.
Some guards matter only after three faults in order. Most broken invariants need yet another fault to become a wrong answer.

**Choice.** Four changes, measured together. Their separate gains were not measured.

- *A monitor* (`monitor*.go`) checks invariants at each message, sync and metadata entry: leases against the renewals
  that were delivered, commits against the Acks that were delivered, prepared points against syncs, registrations against the
  disk, witnesses against their evidence. It reports 30 of the 35 new catches. Such a catch shows a broken invariant, and not always a
  history that a client could tell from a correct one. The three `clip_` mutants of the decision are caught by applying it
  to the running copies at each seal, as a diagnosis would.
- *Triggers* inject a fault within two network latencies of one of 13 transitions, in half of the seeds.
- *Fault sequences* are 11 correlated faults of one write set, with random timing. Half of the seeds run one. They were written by
  reading the missed mutants, so the score overstates how many unknown faults the simulation would find.
- *Sparser subsets.* A seed enables a third, a sixth or a twelfth of the fault kinds. Three seeds in seven have an isolation timeout of
  1.5 s, and one in 11 starts at the previous cluster version and is finalized during the faults.

**Result.** 91 of 99 mutants fail within seeds 0 to 2,999, 88 of them within 500 and the last at seed 1065. Each of those seeds passes
without its mutation. A schedule costs about 60 ms of CPU, before and after, on a saturated machine.

To save 99 builds, the measurement used one binary in which an environment variable selects the mutated body of a function.
It did not use `TestSimulationFindsMissingGuard`. Any change of the product's timing gives each seed another schedule, so a
mutant that few seeds catch can be missed later: `rule_primary_of_this_ballot`, `tail_mark_before_ack` and `lease_expelled_run` came last.

| Still missed | Why, by reading |
| --- | --- |
| `lease_holders_outlast_seal` | A grant of a server empties the list. Only a restore of the metadata gives a record both |
| `i2_epoch_compare_and_swap` | A leader has one proposal per partition in flight, and modelled consensus commits none of a deposed leader late |
| `i3_ack_ballot` | The check of the Ack's grant masks it |
| `tail_mark_names_run` | A disk with another run's mark starts a new generation anyway |
| `floor` | It needs a second lying disk, or an image that includes the shared memory |
| `digest_of_accepted_entry`, `digest_of_repaired_entry`, `digest_of_replayed_entry` | Seals, and the chain check after an unidentified loss, remove the other history first |

**What failed.**

- Schedules with 300 partitions, to reach the mass recovery, cost 22 s of CPU each. Three passed, and they were dropped. No random schedule
  reaches that mode.
- A decommissioned primary regained a lease only in the fourth version of its sequence. By reading, it must return to a new leader
  and be idle: writes of stale clients make it ask for a drop, which the leader answers with the record.
- A lying disk that lost a random period missed `rule_second_lowest` in 500 seeds. One that loses just the last write catches it at seed 9.
- All three kinds of violation on unmutated code were errors of the monitor. It started after the first registrations were sent. It
  missed a commit of a process that resumed and lost its role in one step. And it assumed that a manifest has one install entry,
  but a new primary can commit the manifest of a void entry at a lower decree.
