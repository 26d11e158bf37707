# A lost descriptor changes the key hash of a restore (row 6200)

**Found by** an independent test of the operator's tools.

**Symptom.** A cluster with the slot hash had restored a crc32 archive. Its own archive then lost one object. `verify` and `restore` exited with 0, and 1,752 of 2,000 synced keys read nil.

**Cause.** Only the names of the descriptors have the key hash. That of the restore overrides that of the bootstrap, which remained and was taken for the truth.

**Fix.** A reader refuses an archive whose lineage has a restore, and whose descriptors have none. The error names the object to create if the cluster is lost. A node stores that descriptor before that lineage.

An independent test of that fix corrupted the lineage too, and the restore was wrong again. So a restored cluster also replaces a descriptor with the other key hash by one with its own. Only deleting it left a single descriptor, after whose loss a further test restored the source's older archive from the same store. That alone would not do: a store may refuse
deletions, and a node with the former definition may store it again.

Each of those fixes added an object that can be lost too. So the plan of a restore now tests the hash on the data: up to 256 keys, from the bounds of the tables and from the first entries, must map to
the partitions that have them. No loss of other objects can hide that. With one partition, or without keys, the hash changes nothing.

**Test.** `TestRestoreRefusesAnArchiveThatHasLostItsKeyHash`.

**Cost.** The commands that open an archive of cluster version 5 read its lineages once more. A restored cluster lists the descriptors whenever it stores one.
