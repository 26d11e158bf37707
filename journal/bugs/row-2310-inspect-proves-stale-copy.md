# `inspect` proved a stale copy, and mixed two bootstraps (row 2310)

**Found by** independent tests of the stated limits and of backups, on 3dd9de4.

**Symptom.** A directory that lacked 200 of 400 writes was `proven`. Directories of two bootstraps of one cluster file counted as two witnesses, and were exported as one history.

**Cause.** The newest record among the directories was taken for the current one, and only the cluster IDs were compared.

**Fix.** One absent member can continue a partition with a new copy, so `proven` needs the disk of every member of the write set, and of a sealed record's reader and assemblers.
Without them the verdict is `unproven`, and they are awaited. Directories with different origins are refused.

**Tests.** `TestInspectProvesNoCopyThatOthersMayHaveSuperseded` and `TestInspectRefusesTheDisksOfTwoBootstraps`. Two tests of the command expected `proven` for one and for two of three directories, and now expect `unproven` with the same rule.

**Cost.** Two witnesses alone no longer give `proven` offline. The rule and the recovery point are still shown.
