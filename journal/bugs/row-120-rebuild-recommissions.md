# A rebuild forgot decommissions

**Found by** an independent test of the metadata service. After `meta rebuild`, an emptied, decommissioned node got 12 copies again. A
review added the rebuild policy and the former disks.

**Cause.** No node stored any of the three.

**Fix.** The definition, which every node stores, has a copy of them.

**Test.** `TestRebuildKeepsDecommissionsAndThePolicy`, `TestFormerDiskResumesItsGenerationAfterARebuild`.

**Cost.** Each such change rewrites every node's identity once. It needs cluster version 3. A former disk whose log is known to have had a
short image is still forgotten, and returns as no witness.
