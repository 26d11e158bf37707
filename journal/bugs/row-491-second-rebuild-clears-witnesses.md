# A second rebuild ends the witness status of gone nodes (row 491, closed later)

**Found by** an independent test of upgrades and rebuilds, on real processes.

**Symptom.** After `meta rebuild --gone` and no approval, the members are emptied again. A rebuild hears all eight intact disks, and 11 of 12 partitions need an approval.
If it repeats `--gone`, and the nodes return later, all 12 do. No read is wrong.

**Cause.** `branch.restoreRecord` clears the witnesses of a newest record that is suspended, even if it is resumable.

**Why it is open.** This follows from reading; no fix was built. A returning disk resumes a record only after a comparison with `UnheardDisks`: what each heard disk knew
at the first rebuild, and the halted log. The second loss erases both. The heard disks have since seen later revisions, and approvals may have raised their ballots, so an
image among them can pass a comparison that it would have failed. Resuming the record would so weaken a proof. A safe fix has to store that evidence on the nodes.

**Test.** `TestSecondRebuildResumesNoSuspendedPartition` is marked as an expected failure. It requires that the approval keeps the write.
