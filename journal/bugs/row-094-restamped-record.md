# A rebuild took a restamped record for the newest

**Found by** an independent test of the metadata service. A restored leader changed an old record before any node contradicted it. With
every disk intact, the rebuild chose that record, and 100 of 200 writes read nil.

**Cause.** The rebuild ordered records by revision. After a restore they form a tree, and no counter orders two branches: the restored one
can reuse or pass every term, epoch and ballot of the lost one.

**Fix.** Each node also describes its logs, and those decide. The rules are in the manual.

**Test.** `restore_branches_test.go` runs each case with lower, equal and higher terms, on halted and on emptied members.
`TestRebuildAfterARandomRestoreServesOrReportsEveryWrite` draws both branches at random.

**Cost.** A dump has one more element for each copy. Doubt costs an approval.

A new leader [no longer appoints learners](row-160-new-leader-drops-witness.md) while it presumes nodes alive, which was the first trigger. So the scripts let
the restored leader seal a stale copy instead, a harder case. That seal itself breaks the simulation's invariants, so they are off, and the scripts check the
clients' history after the rebuild.

## The argument

1. Each member of a write set stores its record before it prepares under it. So every branch that has acknowledged a write leaves a record and that
   write on two disks, or passes both to later copies. One of the two may lie.
2. On one branch, the last record and the longest of all its copies hold every acknowledged write. [Unheard nodes](../unheard-nodes.md) limit that.
3. A copy's log up to its prepared point, or its committed point outside the write set, bounds what its branch has acknowledged through it.
4. If the chosen record covers every copy that does not precede it, then by 1 and 3 the other branches have acknowledged nothing that it lacks, and 2 applies.
5. Any other copy leaves the record, so no recovery mixes two histories, and its entries become a contradiction, which needs an approval.

The weak point is "precedes". Records carry no lineage, so it only means that nothing contradicts it. With the halted log it is exact between that log
and the lost branch. On emptied members it rests on seals, their wall times, the logs, and one more rule: a record whose whole write set holds no later
one has no later write set, unless a relocation follows it. A lost branch is missed only if that rule does not apply, and the restored branch has pruned its
seals and taken a checkpoint, or the lost writes are uncommitted on every disk. That needs a restored service that has sealed a stale copy uncontradicted,
which is outside the fault model. A lineage in each record would close this, at a cost in every change.

## Wrong guesses

- The highest ballot or epoch does not identify the lost branch. One seal by the restored leader passes both.
- A seal does not void the other branch: both may have opened the same ballot. The copy now goes to quarantine because the contradiction names it.
- Of 400 random restores, one took pruned seals as covering a lost branch. Of 3,000 more, two had opened one sealed record twice. The nodes stopped all
  three partitions later, but the rebuild had called them proven. Both rules are now stricter.
