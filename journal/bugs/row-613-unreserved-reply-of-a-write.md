# The reply of a write exceeds the memory limit (row 613)

**Symptom.** Slow readers of `SET ... GET` held 640 MiB of replies, against a limit of 256 MiB.

**Cause.** The reply of an applied write cannot be refused, and nothing was reserved before the write.

**Fix.** Such a write reserves a little more than the size of its new value, and sends that size as a limit. A primary with a larger value applies nothing, as for a
failed condition, and returns the size. The node then reserves that, and sends a new write.

**Rejected.** Checking the free memory without a reservation: every connection could pass the check at once. Reserving the largest value, 1 MiB, needs no new field, but
admits only 128 such writes a node. With 64 connections of 32 commands, that gave 22,000 to 27,000 writes/s instead of 87,000 to 125,000. Writes to one paused node
also took every reservation, and delayed those to other nodes by 0.3 s.
