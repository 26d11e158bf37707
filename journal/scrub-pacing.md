# Pacing the scrub

**Problem.** The background scrub ran at a fixed 4 MiB/s, which is ten days for 3.6 TB, on a weekly timer that every restart
reset. Verification before a retirement read whole tables at full speed, outside the budget.

| Question | Options | Choice |
| --- | --- | --- |
| Rate | A higher constant; the rebuild's controller; bytes left over time left | The last. A capacity measured by local reads would be far above the link's, and the rebuild would inherit it |
| After an outage longer than the deadline | Catch up at once; a bound | At most twice the rate of a whole node on time: 83 MB/s for recovered partitions of 3.6 TB |
| Progress | In the log; in the identity; its own file | Its own file, because losing it must cost nothing. It changes once per partition |
| Unit of resumption | Block or partition | Partition. A restart repeats at most 10 GB, half an hour of a week |

The rates are computed, and the deadlines are tested on the plan alone. No node of 3.6 TB was scrubbed.
