# Wrong clocks misdate a loss window and an approval (row 2303)

**Found by** an independent check of the metadata service.

**Symptom.** After one member's clock had been slow during an outage, `to_time` was an hour before every lost write. After a jump of all clocks back, `diagnose --keys --since` called 50 lost receipts safe.

**Cause.** The leader stored the end of the isolation timeout once, by its own clock, which only nodes could correct. Nothing compared the two ends of a window, or the time of an approval with that of its writes.

**Fix.** While no node has reported, the leader reads the members' clocks. It dates a silence again once the clocks agree. A window whose ends are reversed loses both: the first version kept the later time as its end, which `TestPromises/auto/expiry_after_approval` showed to precede the lost writes.
`--since` omits an approval only if its time, or that of a later event, is in order with the partition's history.

**Tests.** `TestSlowClockOfOneLeaderEndsNoLossWindow`, `TestLossWindowIgnoresTheTimeOfAWriteUnderClocksThatWereAhead`, `TestApprovalUnderClocksThatAreBehindIsListedSinceItsWrites`.

**Cost.** Wider windows after such faults. If most clocks are wrong from a start of the whole cluster, by too little to reverse any two times, a window is still wrong by that much.
