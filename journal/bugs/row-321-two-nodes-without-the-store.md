# An approval deleted archived keys although one node could read the store

**Found by** an independent test of the fixes for rows 311 and 316, on real processes. The primary's path to S3 reset connections, one backup's reset them or hung,
and the third node read the store. The token ended in `-noarchive`, and its approval deleted 38 archived keys, in two of two runs for each fault.

**Cause.** The three attempts of a read followed a shared rotation, which returned to the primary and skipped the same node in every read.
Other nodes read beside a silent reader only if that was the primary.

**Fix.** A read asks distinct nodes. If the partition has lost blocks, it asks every live node before it fails, and adds three nodes each second while a reader is silent.

**Cost.** A report of lost blocks during an outage of the store causes one failed read for each live node, instead of three.

**Test.** `TestApprovalIsRefusedWhileOneNodeReadsTheStore`.
