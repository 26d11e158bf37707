# A scrub read the page cache on ext4 with `data=journal`

**Found by** an independent test on real file systems. A scrub found 0 of 18 bad sectors, a former copy was deleted, and 8 keys were lost.

**Cause.** That mount accepts `O_DIRECT` and ignores it.

**Fix.** A process refuses such a mount and names the cause, and each read of the device asks the kernel again. [The
design](../page-cache.md#advice-is-no-evidence) has the options.

**Tests.** On real ext4: `TestIncident63ProcessRefusesAMountThatServesDirectReadsFromTheCache`, which checks the message of nodes and
members, and `TestIncident63ReadOfTheDeviceFailsWhereTheCacheWouldAnswer`. The rule:
`TestIncident63DirectReadsCountOnlyWhereTheyReachTheDevice`.

**Cost.** One `statx` for each read of the device. Such mounts must be changed before an upgrade.
