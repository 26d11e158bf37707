# Row 4305: a write returns after a rebuild that hears of no approval

**Found by** seed 987 of the rollback schedules, which CI does not run. An approval restarted a partition empty while only one node was registered, and that node served a key as absent. It was then
wiped, and the metadata was lost again. The rebuild kept the intact copy of another node, so the key had its acknowledged value again. No acknowledged write is lost, and the first report names the write.

**Cause.** A lone reader serves under unconfirmed entries. That is harmless for a proven seal, which every rebuild reaches again, and not for an approval. From nine nodes a proof tolerates an unheard
node, so even a **proven** rebuild undid an approval that only its reader held.

**Fix.** A node learns of an approval only once every proof hears that node or a holder (`meta/commit/approvals.go`). `recover` refuses the approval while too few nodes run. If they fail before
they have stored it, the leader withholds its assignments. The state has the newest such approval, so that later leaders do the same, and do not wait again for one that was held.

| Option | Result |
| --- | --- |
| Serve only confirmed approvals | The lone survivor of three nodes would serve no read |
| Withhold the reader's role in the planner | It misses the approval of a block, which a running server applies |
| Apply no approval without holders | The blocked entries include the registrations of the returning nodes |
| Only refuse the command | It leaves the failure between the check and the commit |

**Cost.** None up to eight nodes. From nine, an approval needs one running node fewer than the confirmation quorum, and two racks under a rack cap. The same holds for the replaced roster after a forced rebuild, so one rack of six
can no longer approve alone: it needs one more node, which may be empty. Below cluster version 5 only the refusal applies.

**What remains: a forced rebuild.** It may hear no holder, and in seed 3501 both holders of a confirmed approval and all members were wiped. The remaining disks then equal those of a cluster whose other
nodes were destroyed before any approval. That cluster must keep the write, and a rebuild that starts each partition empty would lose it. So no fix exists. The forced rebuild needs an approval of its
own, whose open report covers everything after the kept copy, and the earlier approval is part of that, like a delete. The history checker has no exception for it, so about one rollback schedule in 5,000 still fails.

**Tests.** `TestProvenRebuildUndoesNoApproval` and `TestApprovalOfOneHolderIsNotServed`. `TestForcedRebuildCannotTellWhetherALostDiskHadAnApproval` runs both executions of the remainder, and marks it.
An independent test of a record of requests showed the same for the keys of an approved block. `TestForcedRebuildKeepsTheApprovedBlockOfAnyHeardDisk` marks that, and requires that one disk with the
approval suffices, even if it returns after the rebuild and before its approval.
