# A stalled disk kept its primaries while nothing wrote

**Found by** an independent test of stalled disks. After 63 s, up to 10 of 30 reads still failed, and `status` showed no alarm.

**Cause.** Only a pending log sync counted as a stall.

**Fix.** The periodic file check reads one sector from the device, and a check that does not end counts too. A finished log sync resets the
count, so a busy disk is not blamed. In the reproduction, all reads worked 6 s after the stall. A stall of only some sectors is not found.

**Tests.** `TestStalledDiskOfAnIdlePrimaryCausesAFailover`.

**Cost.** One read of 4 KiB every 2 s.
