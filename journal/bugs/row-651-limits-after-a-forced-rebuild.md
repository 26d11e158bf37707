# Rows 651 and 652: needless approvals after a forced rebuild

Neither lost data.

## 652: a disk forgot the run that the proven log names

A proof hears a disk only if it lists the run that the proven log has registered. An identity lists 16 earlier runs. Without a service the list does
not grow, but the rebuilt service registers each restart, so after 20 the run was gone.

| Option | Result |
| --- | --- |
| A larger bound | Only moves the limit |
| The service keeps the runs in `PriorEvidence` | Not built. A node that returns after the rebuild registers with only its last run, and the proof would depend on a second chain of generations |
| The identity keeps the last six runs at each change of its service epoch | Chosen. The rule of the proof is unchanged: the disk itself names the run, and a loss of continuity clears the list |

The kept runs include the first that starts under the new epoch, because the check of remote marks needs the successor of the registered run. The bound is now eight rebuilds
with a restart between each two.

## 651: restore needed approvals for empty partitions

`restore` needs a witness that each partition is empty, and a suspended record has none. Accepting every suspended record was rejected: an unheard node may hold writes,
which the restore would discard without a report. Asking every node at the time of the restore is not enough either: a node that the rebuild did not hear returns with generation 1
whether or not it was wiped.

The rebuild now notes the generation of each disk that it hears. A restore accepts a suspended record if every node had its first disk then and still has it, the lineage
has one forced rebuild, and no fork is known. A second rebuild is excluded because the first may have given generation 1 to a wiped disk. The restore's seal ends the suspension.
