# The mutation table

**Problem.** The tests passed, but nothing showed that they would fail without a given guard.

**Choice.** A table of exact texts and replacements, applied through `go test -overlay`, so the tree never changes and
the mutants build in parallel. A generic mutator was rejected on paper: it makes thousands of mutants, and cannot name a
guard. Patches were too, because their context breaks with every nearby edit. A text must match exactly once, which
the default test checks in 0.06 s. The 146 mutants take about 4 minutes on 3 cores.

**The first run.** Of 148 mutants, 2 did not compile, and 52 passed every test of the package that was meant to catch
them (for protocol guards, the scripted incidents). The causes:

- *A second guard masks the first.* Seals clip every log before a digest is compared, so no cluster test ever showed an
  entry with a wrong digest. The ballot, run and grant of an Ack each hide the other two.
- *A script passes for another reason.* Incident 29 passed with manifests installed before their commit, incident 20
  with a primary that stops waiting for a suspected learner, and incident 15 with no decree limit at all.
- *The window is two faults wide.* The directory syncs at start-up matter only when a power cut follows a process crash.
- *The fault layer sits above the system calls*, so nothing noticed a missing `fdatasync`. A pipe now does: the kernel
  refuses to sync it.

Of the 52, 3 are redundant. The rest got tests, most of which drive one replica, node or leader.

**What failed.** A refactoring made the new node tests panic with every guard in place, and a mutant would then have
counted as caught. Each test now has to pass without its mutation first.

**The simulation alone**, before `simulation-bias.md`, caught 46 of 89 protocol mutants in 3,000 schedules, 44 of them in the first 1,000. So the
misses need other schedules more than more of them:

| Missed | Why, by reading the simulation | What would reach them |
| --- | --- | --- |
| Isolation timeout and wait, lone reader's lease, expelled run, holder list, read and write while isolated | Faults end after 2 to 10 s, any heal ends every cut, and the timeout is 5 s | Cuts that heal one by one and outlast the timeout, with approvals meanwhile; a check that no isolated node answers |
| Stale Acks, requests, evidence and Assignments | A connection keeps order, and loses messages only all at once | Drop single messages, and deliver copies of old ones late |
| Clipping of evidence and donations, digests | No void suffix outlives its seal and then becomes evidence | A power cut of the old primary right after a seal, and again after the partition reopens |
| The decree limit | No schedule uses 512 decrees while the limit cannot be raised | A lead of a few decrees, as a setting |
| Syncs before evidence, registration and `prepared` | The checker trusts the replica's prepared point, and power cuts are timed at random | Cut the power of a message's sender at the moment of sending |
| The floor, second-lowest witness, unbounded tail | They need a second lie, or damage in two logs | Schedules with two liars that check only the floor |
| Replaced machine, `Replaces` | Two runs of one node never overlap | Start a wiped twin while the old run is cut off |

**A finding.** One mutant failed seed 1049 for a reason of its own timing, not of its guard, so it counts as missed. An
assembler reported completion before its tail epoch was durable, and a process crash then left its tail unverified.

**In CI.** CI skipped the table, and it decayed without a sign: after the changes for incidents 37 to 58, three of 100 older
mutants no longer failed their test. One had been caught only by the timing of an incident, and now has a
direct test. The whole table of 295 mutants took 56 minutes of CPU time, so CI runs it with half as many mutants as cores.

One mutant looped and allocated 29 GB. A mutant now gets 4 GiB, four subtests at once and 4 minutes. Running out of memory does not
count as caught, because an unmutated test can do that too: the sweep of file mistakes took 3.2 GB with 32 subtests at once.
