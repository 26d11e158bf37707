# A repeated restore reports a plan that it did not apply

**Found by** an independent test of the operator's tools, on real processes. After `restore --allow-gaps`, the missing objects were put back. A second `restore` exited with 0 and no gap, and 306 of 900 writes
read nil. The same happened when the source took further writes.

**Cause.** The leader took a request as a repeat by its URL, cluster and time, and the command printed the new plan.

**Fix.** A repeat must select the positions that the records' restore seals hold. Any other is refused.

**Test.** `TestRepeatedRestoreRefusesOtherPositions`. **Cost.** While the source still takes writes, a restore without `--time` is followed with `status` and cannot be repeated.
