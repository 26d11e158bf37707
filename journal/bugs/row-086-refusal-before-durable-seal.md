# A refused write appeared after `meta rebuild`

**Found by** an independent test of real processes. Only the failed primary had the entry. A lone reader with a slow disk answered `READONLY`,
the power failed, the members were wiped, and the rebuild took the primary's longer history.

**Cause.** The proof of absence relied on a seal that only the metadata service had stored.

**Fix.** An attempt under an earlier ballot counts as absent only once two node disks are known to hold a record that voids it. Waiting for the
reader's own sync would not do, since that disk may lie. A former primary needs no seal if none of its entries was removed.

**The same mistake elsewhere.** A new primary acts on its record before any disk has it, and could refuse a retry, or fail its condition, in that
time. A backup now sends its first `Ack` only after it has synced the record, and the primary waits for one such `Ack` and its own sync before
those two answers. A retry that gets a new decree does not wait. No message changed.

**Tests.** `TestLoneReaderDoesNotRefuseAWriteThatARebuildCanRevive`, `TestNewPrimaryFailsNoRetriedConditionBeforeTwoDisksHaveTheSeal`,
`TestFormerPrimaryProvesAbsenceOnlyIfTheSealKeptAllItsEntries`, and five mutants. The first case now ends `UNKNOWN`.

**Cost.** `UNKNOWN` at the timeout replaces an early `READONLY` for writes that were in flight. A primary without a lease confirms its first read
only after its backups' first sync. Backups that run the previous release do not wait for that sync.
In the simulation, a failover under a write takes the same time with and without it, with 50 to 1,200 ms of disk latency.
