# The reply of a write exceeds the memory limit (row 613)

**Symptom.** Slow readers of `SET ... GET` held 640 MiB of replies, against a limit of 256 MiB.

**Cause.** The reply of an applied write cannot be refused, and nothing was reserved before the write.

**Fix.** Such a write reserves the largest value, 1 MiB, until its outcome. At most 128 run at once, and the others wait.

**Rejected.** Refusing instead of waiting: eight pipelines of small values would exhaust the memory. Checking the free memory without a reservation: every connection could pass
the check at once. A size limit in the request, with a second attempt for a large value, needs no limit on concurrency, but changes the wire format and the receipts.

**Cost.** By calculation, a node passes at most 64,000 such writes a second at a latency of 2 ms.
