# Row 2104: a rebuild chooses a branch for the operator

**Found by** independent tests of the documented limits and of the metadata service. `--force` kept the branch of restored members, which had no write, and never mentioned `--keep`; 200 writes
could then only be exported. With a proof of one branch, `--force --keep` of the other exited with 0, and 500 writes read as absent.

**Cause.** `selectBranch` took the newest lineage when each was contradicted, and a term says nothing about writes. Only the forced path read `--keep`.

**Fix.** If a node has confirmed entries of another branch, the rebuild, its dry run included, lists each branch with its nodes and copies, and needs `--keep`. If an earlier forced rebuild has
reported that branch, it asks only if the present members have served it. A proof counts only if its log continues the kept node's lineage. A node from before the fork selects nothing, and a
running service refuses `--keep`. A kept node may now have missed a proven rebuild, whose epoch `--keep` used to discard.

**Rejected.** Keeping the branch with more writes: decrees of two branches have no order, and both may have writes.

**Tests.** `TestForcedRebuildAsksForABranchAndKeepsIt`, `TestRebuildOfTwoBranchesNeedsAChoice`, `TestProofDoesNotOverrideTheChoiceOfABranch`, `TestKeptNodeMayHaveMissedAProvenRebuild`.

**Cost.** A script that runs `meta rebuild --force` on a forked cluster now stops, until it names a branch.
