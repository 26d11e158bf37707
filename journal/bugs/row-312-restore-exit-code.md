# The exit code of `restore` is wrong in both directions (row 312)

**Found by** an independent test of the operator's tools. `restore` exited 0 after the members had restarted empty, and 1 for a corrupt block that was salvaged a second later.

**Cause.** It took the first status without a dead or read-only partition as final, even if that listed no partition.

**Fix.** Success needs as many writable partitions as the cluster has. Damaged partitions fail the command only after their number has not fallen for 30 s, or at `--wait`.

**Tests.** `TestRestoreFailsIfTheMetadataIsLost`, `TestRestoreAwaitsASalvage`.

**Cost.** A block that cannot be salvaged is reported 30 s later. After a longer salvage, the command must be repeated.
