# EXPIRE uses up the reserve of a full cluster

**Found by** two independent tests, of the clients and of the core. The manual advises a full cluster to delete or expire keys. After
`EXPIRE` of about half of the keys, every partition was read-only for good, and refused `DEL` too.

**Cause.** An `EXPIRE` logs the whole value again, and only sets were refused on full disks.

**Fix.** On full disks such values may take a sixteenth of the partition's tables. They count as garbage, which makes a full merge due, and further
ones get `TRYAGAIN` until it has ended.

**Test.** `TestExpiriesFreeAFullCluster`. **Cost.** Expiring every key of a full partition takes about sixteen full merges (modelled).
