# Row 6302: the command of the previous release replayed garbage, and purged lost writes

**Found by** an independent test of the operator's tools.

**Symptom.** On a cluster of version 5, `quarantine replay` of 3dd9de4 took each lost transaction for the `SET` of an empty string, and replaced live lists. Its `purge` then deleted the items. Both exited with 0.

**Cause.** The command decides on the items, and the operator API had no version check.

**Fix.** The requests that read or purge an item state the command's highest cluster version. The leader refuses one below the cluster's, and takes a request without it for version 4.

**Test.** `TestQuarantineRefusesACommandOfAnEarlierVersion`. In the finder's script, the earlier `replay`, `export` and `purge` exit with 1, and change nothing.

**Cost.** One field in two requests. After the finalization, operators need the new program for the quarantine.
