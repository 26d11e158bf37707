# An archive of another history hid writes from a loss report (rows 420 and 421)

**Found by** simulations written for [row 347](row-347-unread-archive-outranks-a-rebuild.md), in which the cluster serves below the ballots of an abandoned, archived history.

| Row | Next fault | Symptom |
| --- | --- | --- |
| 420 | Every copy is wiped | The report named the abandoned history as the best copy, and none of the cluster's writes as at risk |
| 421 | Another `meta rebuild --gone`, before any server has reached the store | The approval took the archived seals, and dropped an acknowledged write that three intact copies held. Its report lacked that write |

**Cause.** The leader took any archived record with a higher ballot for a successor of its own.

**Fix.** The archive counts as unreadable if it has a fork marker, if it has a term beyond the leader's although the record is not rebuilt, or if it voids every write
that a rebuilt record has committed since its last approval, which follows an earlier rebuild. A first version compared the distance between the decrees, and missed an unseen
rebuild that had run only seconds earlier.

**Tests.** `TestArchiveOfAnotherHistoryIsNoSurvivor`, `TestRebuildAdoptsNoArchiveOfAnotherHistory`. The cases were not run on processes.

**Cost.** Nothing orders two rebuilds. If the archive's history really is the later one, and has given up all those writes, the rebuild now continues the heard copies too. Its report warns
of the unread archive, from which `restore` can still fill a new cluster.
