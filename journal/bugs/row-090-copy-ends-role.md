# A copy of a directory ended the role of the running original

**Found by** independent tests of real processes, with the originals cut off from the members.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Stale reads for the rest of the lease | A later run of the same generation ended the lease | Only a clean stop or time ends it | `TestCopyOfARunningPrimaryWaitsOutItsLease` |
| Two primaries for 26 s after an approval | The copy's answer counted as the member's fence | With fewer than two members, none of which kept running, the successor awaits the isolation timeout | `TestApprovalOfALoneWitnessWaitsForTheOldPrimarysIsolation` |
| The same under cluster version 2 (a review) | That wait needed a new field | It is stored as a lease holder of no generation | `TestCopysFenceEndsNoRoleBeforeClusterVersion3` |
| Two primaries for 13 s and 63 lost writes, without an approval (a review, then real processes) | The copy had the shared memory too, as a VM's clone does, so its tail was verified | A mark counts only at the address of its run | `TestMarkCountsOnlyAtTheAddressOfItsRun` |

Both first cases pass, and so does the second with the shared memory copied.

**What remains.** A clone with the memory and also the address, which answers alone, equals a crashed and restarted process in everything that can be observed.
Awaiting the isolation timeout after every such restart would cost 30 s of service, and would still lose what the original acknowledges meanwhile.
Copies of two running members are two lying disks. Both are outside the fault model, and [stop the partition](row-065-contradiction.md) when an original returns.

**Cost.** A node that crashes and restarts at another address has an unverified tail, as after a power cut. Under cluster version 2, an approval with one restarted
member waits for the isolation timeout even if a second returns.
