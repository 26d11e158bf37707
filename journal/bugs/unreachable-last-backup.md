# An unreachable last backup is not replaced

**Found by** an independent test of the core. With one node down and another member cut off from its peers, every write ended `UNKNOWN` until `replace_after`, 10 minutes.

**Cause.** `replace_lone_after` counted from the last seal. The primary gave up on its last backup every 3 s, and the partition was sealed and opened
with the same two, so the 5 s never passed.

**Fix.** A seal postpones the replacement only while the record is sealed.

**Test.** `TestUnreachableLastBackupIsReplacedUnderLoad`. On real processes the partition was then writable after 6.2 s, in one run. No cost is known.
