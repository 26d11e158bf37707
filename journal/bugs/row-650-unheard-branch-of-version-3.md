# Row 650: a rebuild of 56ceeca takes an unheard branch for its own

**Found** on real processes, in 2 of 2 runs. Under 56ceeca, restored members served a second branch, which overwrote 40 keys. `meta rebuild --gone` omitted
the first branch's nodes, which returned after four restarts and a checkpoint, and caused no contradiction. After the upgrade, `quarantine replay`
restored the older value of all 40 keys, and `diagnose --keys` called 40 of 560 lost receipts safe.

**Cause.** Both branches issued the same ballot. `summarizeBallots` counts every ballot before a rebuild of 56ceeca as the cluster's own.

**Invariant.** A write has an order against the cluster's writes only if its ballot identifies the kept branch. No ballot before a rebuild at version 3 does.
[Three other cases](replay-of-an-omitted-branch.md) are fixed.

**Fix.** The reports of such a rebuild omit those ballots from `own_ballots`, as after a forced rebuild of a version 3 cluster, and their time window has no start.

**Cost.** An upgrade widens reports that operators have already approved to every earlier receipt, and prevents their replay, also in clusters that never forked.

**Rejected.** Widening them only once a disk of the other branch returns. Until then, or if it never does, `diagnose --keys` would still call that branch's receipts safe.

**Confirmed** on real processes, one run each. 56ceeca ran the fork and the rebuild. After the upgrade, the replay of 3dd9de4 overwrote 40 of 40 later writes, and this one none: 545 writes were `undecidable`.
Neither called one of those 40 lost receipts safe, so that run does not show the fix of the lookup.
