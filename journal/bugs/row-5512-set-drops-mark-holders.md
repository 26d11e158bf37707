# `--set mark_holders=0` was ignored if another `--set` followed (row 5512)

**Found by** an independent test of metadata rebuilds, on 76fac1a5.

**Symptom.** `init` and `local up` exited with 0, and the cluster had remote marks.

**Cause.** Each flag decodes the earlier ones again, which reset the value that stands for an explicit 0.

**Fix.** That value is restored after each pass.

**Test.** `TestInitWritesListedProcessesAndNeverOverwrites`, whose flags now have that order. **Cost:** none.
Scripts that had passed the flags in that order had tested clusters with marks.
