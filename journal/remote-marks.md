# Proving a lone survivor with remote marks

**Problem.** After a power cut, one witness proves nothing, because its disk may have lied. With half of ten racks back,
92% of the partitions have a running copy and 50% have two.

## The protocol

1. For each run of a node S, the metadata service records a few **grants**. A grant has an ID that is never reused, and names
   one run and the generation of a **holder** H.
2. Once the first sync of a frame with replica records has returned, S sends each holder a **mark**: (grant, LSN).
   Only the named run of H accepts it. H appends it to its own log, and confirms it once that record is prepared.
3. S tells its replicas that a record is durable only when every holder that it knows has confirmed a mark at or above it.
   It stops waiting for a holder only after the metadata service has dropped the grant. It releases nothing while its own records
   have no write set with both S and H; it asks to drop H instead.
4. The next start of S stores where the log ended, and its registration records that as the **end** of the run. The
   grants of an ended run never change.
5. The leader asks each holder of an ended run for its mark, if the holder has the granted generation. H answers, and accepts
   no further mark of that grant. H has no mark if its log has since lost a record that it cannot identify.
6. **Rule `remote_mark`.** S is the only witness, and the record gives its role to run R. If some holder has a mark of R, and no
   mark is above the end of R, then the history ends with S's log. The floor and the damage rules apply as always.

## Why it is safe

Let w be a committed write of the partition, and let H's mark m be at most the end of R.

- **Only R matters.** Roles are granted to one run (I3), so only R acknowledged entries under this membership. If w precedes
  the last seal, the floor covers it. Otherwise R reported w as prepared, as a member or as the learner that then became one (I1, I2).
  So w is in S's log at some LSN x that R had released, or that R found at its start. Earlier runs need no mark, and later ones had no
  role. The first design asked for a mark of every unverified run; a node would then have needed holders before its first fence.
- **m is at least x.** H has a mark of the grant, so S had applied the grant. If S released x before that, its first mark
  was already at least x, since a mark is the synced end of the log. If it released x later, it waited for H, because the
  grant was never dropped. So a holder is added with one Raft entry and no report: its mark shows that S was waiting for it.
- **H still has its newest confirmed mark, or none.** A mark is an ordinary log record, stored twice. A wiped or restored H has another
  generation. Two bad sectors make its log unbounded, which voids its marks durably. A later run of H takes no mark of the grant, so
  neither a late message nor a start on an empty mount point can leave an older one. What remains is that H's disk lied.
- **If H lied, S did not.** Each release of S happened while its records had a write set with both. Two disks that lose writes of that
  time are two liars of one write set. A log of H that is put back from earlier in the same run counts as a lie, as it always has.
- **S's log still reaches the end of R.** Every later identity has a `LastLSN` at or above that end, and a log that is shorter starts
  a new generation. A hole makes the log unbounded. Either way S is no witness. The mark is compared with the end at the *next*
  start because later runs use the lost LSNs again. If the identity file of that start is lost too, the end is derived again from the
  log; the only records that a run appends before its own identity are those of a clean stop, which are not counted.

A mark is sent only after the sync, so a log that ends below any mark has lost synced writes. That raises an alarm, proves
nothing, and takes the verified tail from an image that includes memory. Such a node is still one of two witnesses.

### If R is still running

A copy of S's directory can register while the original and the two other members run on, cut off from the leader. With two
witnesses, the second one's fence stops that write set. With one, nothing of it is fenced, so three more guards are needed:

| The old write set could | Guard |
| --- | --- |
| Commit a write beyond the seal | H's answer is a fence (step 5), and R can never drop H |
| Answer a read from before a write of the next write set | Unless a second member of the old write set joins it, the partition opens only after the old primary's isolation timeout. The lone reader need not wait |
| Answer a read without an uncommitted entry that the lone reader already shows | A primary without a lease answers a read only once the earlier writes of that key are committed, and with the last of them |

Confirming reads with the holders would have replaced the last two guards. But then one dead holder would stop the reads of all
of a node's partitions while the metadata service has no leader. [Pings](holder-pings.md) now shorten the second guard's wait.

## The model

`spec/marks.pml` has one node with up to three runs, and one or two holders that lose power, lie, are wiped, restored, unmounted,
damaged, dropped, added again, or stop sharing a write set. Each of 13 removed guards gives a counterexample. It does not model
reads, so the last two guards of the table have only scripted tests.

In 20,000 random schedules at 8882e75, the rule sealed 905 times and lost no write. There were 1,722 alarms, none for an honest disk.

## What it recovers

40 local nodes in 10 racks, 4,800 partitions, 4,000 operations a second. Every process lost power with torn writes, and the members and
five racks were started. `status` was read 7 s later, and every history passed `salvor check`. One run each, at a5bf117:

| Holders | Racks | Partitions that serve |
| --- | --- | --- |
| 0 | 0 1 2 3 4 | 49.4% |
| 2 | 0 1 2 3 4 | 83.8% |
| 3 | 0 1 2 3 4 | 90.6% |
| 3 | 1 3 5 7 9 | 83.8% |
| 3 | 0 3 4 8 9 | 86.9% |

The calculated means are 80% for two holders and 87% for three. Two would miss 80% for about half of the choices of racks, so the
default is three.

A lone witness waits 2 s for a second one before it is sealed, because two open with one Raft entry. A new run has no holders until
500 ms after a mass recovery, so a restart exchanges no mark before it is writable.

## What it costs

A holder stores a mark as a log record, and marks ride in the replication messages. In a commit cycle they add no sync, packet or
wake-up, but each of their two hops waits for a cycle. `bench/marks.sh 40 2250 4` on one idle 32-core machine with one disk, three runs,
in which the first and third variants ran twice:

| Variant | CPU for each write, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| No holders | 110-157 | 22-25 | 36-49 |
| 3 holders | 111-136 | 39-43 | 59-68 |
| 3 holders, and a second read and commit in each cycle (70a0bff) | 179-212 | 39-51 | 61-82 |
| 3 holders, and three of them | 179-202 | 36-50 | 59-74 |
| 2 holders, and two of them | 177-209 | 38-49 | 60-73 |

A queueing model matched the first two rows, and predicted a p99 of 39 to 45 ms for the third, at a guessed 15% of CPU time. Both were
wrong, and it was reverted. Most of a cycle's cost is apparently its wake-up, its commit and its client packets, and not the packets to
peers. Twice the syncs on the shared disk probably used up the gain in latency; separate disks were not tried.

What remains is a cycle that is shorter by a fifth while a node has holders. The model gave about 20% more CPU time and p99 for it.

**The default.** The rule was: on, unless marks cost more than 30% in write p99 or CPU time on 40 machines. The setting was changed
every 15 to 20 s under 99,000 operations/s. Each cell is cores of a node, and the median per-second p50 / p99 in ms.

| Set of 40 machines | 0 holders | 2 | 3 |
| --- | --- | --- | --- |
| 9bb6218, disturbed hosts, medians of three | 0.34, 32 / 84 | 0.40, 51 / 100 | 0.40, 55 / 101 |
| 797ceeb, first set | 0.29, 29 / 63 | 0.35, 46 / 93 | 0.33, 48 / 89 |
| Second set | 0.27, 32 / 82 | 0.33, 52 / 111 | 0.32, 60 / 151 |
| Third set | 0.27, 38 / 75 | 0.36, 56 / 107 | 0.31, 57 / 96 |

The first row suggested 20%, and the default was 3 through 797ceeb. But slow machines had set its p99. The other sets give 28 to 83%
for three holders, and the idle machine about 50%. A sequential client also falls from about 700 to 300 writes/s, and a dead holder
stops writes while the metadata has no quorum. So the default was 0 through 56ceeca. It is [on again](mark-holder-choice.md) since nodes no longer work in cycles.

Not built:

| Option | Why not |
| --- | --- |
| The primary sends each partition's last decree to holders, together with its prepares | It adds no hop. But the holders would have to share a write set with every member, and a backup that lost power just before its primary would look like a liar |
| A separate file and connection, served outside the cycle | One more sync and two more wake-ups for each holder and frame, which is what made the third row expensive |
| Waiting for some of the holders only | A recovery would then need several of them |

## Review

A non-author compared the argument and the model with the code: each path that prepares, commits or reports an assembly; the end of a
run after repeated starts, lost identities and empty mount points; reclamation on a holder; a metadata rebuild; direct openings.
Steps 1 to 6 match the code, and no trace made the rule `remote_mark` lose a write. Four faults lay beside the model, which has no
reads, leases, shared memory or approvals. Each has a script that failed, and a mutant:

| Trace | Got | Now |
| --- | --- | --- |
| The lone reader shows a write, which the unfenced write set commits after a read has begun there | The read waited for that commit, and then returned the value from before it. A unit test expected that | It returns the awaited write |
| An image with memory starts beside a live holder, and the other members are wiped or decommissioned | `verified_tail` sealed before the mark arrived, and lost a write | A lone witness waits up to 2 s for a holder too |
| A primary's connection to the leader breaks, and a copy of its directory registers | "Restarted" ended the original's lease, which served a stale read | Only a clean stop ends it early |
| A copy of a member of a cut-off write set is the lone witness, and its loss is approved | The old primary acknowledged writes beside the lone reader | The approval waits for the isolation timeout |
| That copy includes its shared memory, and reaches its mark | `verified_tail` opened the partition while the old primary confirmed reads | The opening waits as for `remote_mark`. Without a holder's answer the case is outside the fault model, since the copy may lack writes too, so nothing waits there |

**A dead holder without a metadata quorum** stops the writes of each node whose marks it holds. No local remedy is safe. Suppose that S
stops waiting for H without a record, acknowledges w, and then loses w and its own note of that decision in one lie. If only S and H
return, their disks equal those of an honest power cut at H's death. So every set of holders that can prove must intersect every set
that can release. Waiting for three of four, and proving with two, would tolerate one dead holder, but serves about 77% of the
partitions (calculated), below the goal of 80%.

**Limits**, from reading only:

- A lie of H counts against S however much later it happens. If H is restored from an image of the run that held the grant, and S has
  lied, the proof is wrong even if their common write set has long been replaced.
- Two liars that are node and holder now endanger every partition of that node, and not only their common ones.

## Marks disqualify witnesses

A missed mark used to make a tail unverified, and no more. Two rolled-back logs still gave `two_witnesses`, although a live holder had a higher mark for each. And
a holder that returned after the seal raised only an alarm, so the loss of a last write, whose commit no log has, stopped nothing.

| Option for the late mark | Result |
| --- | --- |
| The witnesses' runs in the `Seal` | A record keeps three seals, so three handoffs would erase them |
| In the leader's memory | The leader fails with the nodes in exactly this case |
| `Record.DiskProofs`, removed at the first change after one witness has heard all its holders | Chosen. It costs no Raft entry of its own |

One holder's "reached" does not settle a proof, because two rolled-back nodes hold each other's marks. The price is a needless stop if a disk loses a synced
record that only one holder had stored, and that was therefore never acknowledged.

That price is paid inside the fault model: 5 of 16,800 random, restore and duplicate schedules on c4cfdf3 stopped a partition that had lost no acknowledged write.

| Witnesses | Seed | Could other evidence have excluded a loss? |
| --- | --- | --- |
| A lying disk, and a bad sector in the other's last frame | Random 3159 | No: the third member's last frame was damaged too |
| A lone image of the current run, or a lone copy of a running node's directory | Restore 893, Duplicate 1634 | Yes in 893: an intact member returned with no entry beyond the seal. The leader does not learn where a returning log ended before it was clipped |

The simulation now permits such a stop only if each witness's log ended below a mark that its run had sent, and then checks the history after the approval. The second kind was known issue 640.

**Late witnesses.** The proof now lists the absent members of the sealed write set. A ballot alone would not do, because a drop keeps it. Such a member compares its log with the seal just before it
clips it, and reports once if it has no later entry. That is the rule `two_witnesses` applied late, so it has no model of its own. The record stores it with its next change, which the
member's return causes anyway; a change of its own would have added an epoch to most partitions of a mass recovery. To end a stop that is already stored, "not refuted" is too little, since a new
leader has no verdicts: the late witness must reach the marks of all its live holders. If the report is lost with its leader or its node, the needless stop remains.

## Bounded lists

The state kept four runs with holders, so three restarts of a lone survivor erased its proof. Each bounded list of evidence was then checked:

| List | Result |
| --- | --- |
| `MarkedRuns`, `Silences` | Now also keep the runs that a record names |
| A holder's 256 newest marks | Now also keeps the recorded grants, which the leader lists every 10 s |
| The leader's verdicts | Were cleared together. Now each goes with its run |
| `FormerDisks` | Already kept the disks of a write set |
| Seals, approvals in the history, approved contradictions | Eviction is recorded, or only widens or repeats a report |

## Overload

Nine nodes with disks of 20 MB/s lost all 27 holders within 7 s at 600 writes/s of 64 KiB. The timeout was fixed, and the leader excludes a dropped holder for 10 s.
Dropping a holder only with a replacement was rejected: one stalled disk in a small cluster would stop its peers' writes. The timeout now grows with the node's own
sync wait, and while most holders are late. All 27 stay in the same test.

This has a cost. In a simulation with syncs of 400 ms and twice the writes that the disks commit, the dropped holders had let over 64 of 3,200 writes succeed. Now none
does, because a mark waits behind its holder's backlog. That needs admission by the commit rate (known issue 441).

**A bound is no finding.** The range from a refuted proof ends at the decree limit, so it contained the writes of any copy that returned later, and the report dropped their keys and committed
decrees. The tests of incident 65 showed that, but had been changed to run without marks. In the other direction, the approval of a returned copy's shorter range hid the marks. Neither covers the other now.

**Holders differ.** A random schedule stopped a partition inside the fault model. A lying disk ended at record 155, and its three marks were 142, 155 and 156. Each acknowledgement awaits every
holder, so the seal from the first was right. The proof of a lone witness now also lists the holders whose marks it reached, and falls only if their logs have missed a mark too.
If such a holder is rolled back and no mark shows that, the evidence equals that of a slow holder, and only a returning copy stops the partition.
In `marks.pml`, the bound `unequal_marks` checks both halves in 507,631 states: without `REACHED_MARK` one lying disk stops a proven partition, and without
`REFUTED_HOLDER` two exposed disks do not. With a further holder fault, the search exceeded 500 MB.
