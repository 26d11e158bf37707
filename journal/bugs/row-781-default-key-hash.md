# Row 781: an empty metadata service reported the key hash crc32

**Problem.** With wiped members, `status --json` had `"key_hash":"crc32"` on a `slot` cluster, and `diagnose --key` printed the wrong partition.

**Cause.** `crc32` is the zero value, and a member without a state uses a default definition.

**Fix.** The status says `unknown` unless the state has a stored definition or a record, and also once it is known to be rolled back, because
a later restore may have changed the hash. `diagnose --key` and `--keys` then refuse. A provisional status still takes the hash from a running node.

**Not chosen.** Refusing on the condition `metadata_lost` misses a new leader's first seconds, and a lone empty member without a quorum.
The cluster file's hash is wrong after a restore.

**Checked, and correct.** `inspect` maps no key. `restore` takes the hash from the archive's descriptor. The program of 56ceeca refuses a `slot` archive
("holds no archive"). A cluster that was bootstrapped with `crc32` and then restored to `slot` keeps its first descriptor, which that program does
find, but it then refuses the records of cluster version 4, and changes nothing.

**Confirmed** on real processes: with wiped members of a `slot` cluster, with and without nodes, `status` never said `crc32`, and `diagnose --key` refused.
