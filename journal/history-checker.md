# Checking hot keys

**Problem.** Skewed keys put 100,000 or more operations on one key. An outage makes hundreds of them
concurrent, and every `UNKNOWN` write stays concurrent with everything after it. Porcupine's search is
exponential in concurrency, and its cache holds one bit per operation for each state.

**Options.** The figures are single runs on simulated one-key histories (half reads, a sixth deletes, an
eighth of the writes unknown), on a busy 32-core machine.

| Option | Result |
| --- | --- |
| Plain Porcupine per key | 2,000 operations that barely overlap: 6 ms. 200 operations with latencies of up to 100 operations each way: no verdict after 3 s |
| Drop unobserved unknown puts, and split at quiescent points | Not built. A hot key under open-loop load has no quiescent point, and one unknown delete removes all later ones |
| Group by value, sort, and give Porcupine short segments | The 200 operations: 1.2 ms. 150,000 with latencies of up to 2,000 operations: 0.76 s. One million: 4.4 s |

**Choice.** The third. Values are unique, so a put and its reads are adjacent in any linearization, and only
the read with the earliest return and the one with the latest call constrain it. The groups then have a
forced order. A cut between two groups is valid if no later operation returns before an earlier one is
called; an invalid cut is itself a counterexample of at most six operations. Most of the decision is thus in
the reduction, and Porcupine confirms segments of four groups.

Deletes are the hard part, since they all write the same value. A sweep assigns each read of an absent key to
a delete: apply every write as late as possible, and spend the delete with the earliest deadline. A wrong
assignment could only cause a false failure, never a false pass. I have an exchange argument for its
optimality and no formal proof, so a property test compares the verdict with plain Porcupine: 900,000 random
histories agreed.

**A wrong guess.** The list of writes to send again first omitted a write that a final read had found. On a
real cluster the list was empty before the approval, because the load's own final reads predated the outage.
The list now depends only on receipts, and a failed final read makes its key unverified again.
