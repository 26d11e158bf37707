# A rebuild revived a write that was voided after an approval (row 335)

**Found by** an independent test of the fix for [row 244](row-244-approval-covers-later-writes.md), which caused it.

**Symptom.** The first write after an approval reached only the primary, and a proof voided it. A rebuild over intact disks then made that write visible without a
report. After further writes it stopped the partition instead.

**Cause.** The proof's seal has the position of the approved one, so it subsumes it and inherits `Approved` and `ApprovalTime`. The voided entry so looked like a write
of another branch that followed the approval.

**Fix.** If the copy's own record has that approval, only its committed entries count, as they do without any approval. That applies to the choice of a branch, to a returned
disk and to an adopted record. A copy that other evidence puts on another branch is still covered by no such approval.

**The option that lost.** Ignoring every ballot above the approval's fence would hide committed writes of a branch that forks after the approval.

**Tests.** `TestRebuildKeepsASealThatHasInheritedAnApproval` fails in all four variants without the fix. `TestInheritedApprovalExcusesOnlyUncommittedEntriesOfItsBranch`
checks its bounds. On real processes the voided delete took effect, or 40 reads were refused; now every key has its value.

**Cost.** None in formats or availability.
