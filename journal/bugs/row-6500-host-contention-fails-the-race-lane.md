# The race lane starved its tests of real time (row 6500)

**Found by** CI. 18 tests of six packages failed in one run, all by a timeout or by a reply that follows one.

**Cause.** The lane ran seven packages at once. Those that compute for minutes, such as `rereplication`, `table` and `wal`, shared its cores with those that wait in real time.
In that run every package took about 2.4 times its usual time, and the system time was 2,831 s instead of about 1,100 s. Shortly afterwards the same virtual machine
lost up to 35% of its CPU time to its host. That is the likely cause of the slowdown; the run itself recorded no such figure.

**Fix.** The packages that wait in real time run in two lanes of their own, one package at a time, with nothing else beside them. The `tests` lane has a stage to itself.
No test's limits changed for this.

Three of the failures had a cause of their own:

| Test | Cause | Fix |
| --- | --- | --- |
| `TestExpiredKeysLeaveTheDiskWithoutFurtherRequests` | [Row 6501](row-6501-small-partition-keeps-expired-keys.md) | In the product |
| `TestDrillsOnRealProcesses/bad-sectors` | It relied on a sleep of 1.5 s to put writes into every log. A load of one write a second gives CI's message | It writes every key once more, and passes with that load |
| `TestIncident78PipelinesToASilentWriteSetLeaveMemoryToOtherConnections` | One deadline of 60 s covered the start and 400 MiB of writes. The test takes 8 s, and 17 to 25 s on busy cores. CI's failure was not reproduced | Each write has that deadline, as each command of the other tests has |
