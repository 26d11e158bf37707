# Independent tests of the first mechanisms of cluster version 6

Each test ran on real processes, by someone who had written none of the code. The builds were those from 5657c457 to cbadd3c6.

| Subject | Volume | Result |
| --- | --- | --- |
| The promises under random faults | 115 clusters, 5.7 million operations, 2,150 kills, 2,069 power cuts, 2,989 files torn at 512 bytes, 26 finalizations | No lost write or wrong answer. Of three flags, two were documented behaviour, and one was probably the checker's handling of transactions |
| Mixed programs, and the migration from 3dd9de4 and 56ceeca | 54 runs, 2.9 million operations | 48 were clean. In six the checker misread an entry or lacked `--force`, and later runs omitted multi-key `DEL` and damaged entries |
| The 190 regression scripts, at 8106db5e | | 173 passed. Eight show open rows, two lacked a download, and seven needed the adaptations below |

## Finds

| Find | State |
| --- | --- |
| A cluster `SCAN` of node-redis missed the keys of a node that stopped | [Fixed](two-resp-ports.md#scan), except row 7050 |
| A second move of a slot gave 18 s of errors | Fixed without pipelines; row 7051 |
| The command of e2314da2 reported running nodes as down | Fixed |
| A node whose port was blocked kept its primaries | The shared connections are [reverted](write-batching.md) |
| `inspect` crashed after a feed, also in e2314da2 | Fixed |
| Before the finalization, an approval masked keys that no replay could restore | [Fixed](masks-and-late-copies.md): it stays pending |
| Five errors in the replay of masked keys, and in the search of the archive. After three, `purge` destroyed the only copy | Fixed, and `purge` now needs `--force` for such an item. One run checked that rule |
| A primary moves to a node without descriptors; one disk stall starts copies | Rows 7052 and 7053 |
| With new members and old nodes, a pending approval named no node | It now names the finalization |

The last test of the approval still found two losses, so that mechanism needs another.

## Adapted regression scripts

A non-author has read the changes of the first two rows, and found them as strict.

| Scripts | Change |
| --- | --- |
| `unserving-copy-not-awaited`, `failed-repair-permits-deletion` | An approval no longer waits for a failing copy. If keys are masked, they require the alarm, a refused `purge`, a replay that exits with 0, and then every write |
| `clone-writes-to-original`, and the harness of `slow-dns-no-quorum` and the script with `SERVFAIL` | They rewrite or space the ports, and must include `cluster_client_port` |
| `finalize-stops-decommissioned`, `new-tool-calls-own-receipts-lost` | They upgrade from e2314da2 instead of 56ceeca |

## Leads that nobody has followed

- Once in 85 runs of `TestIncident37BadSectorsInOneFolioOfTheLogLoseNothing/xfs`, at 430adebb and a load average of 85, a restarted node did not register within 60 s. It then stopped cleanly. 120 further reboots did not repeat it.
- A cluster `SCAN` makes further passes for as long as slots keep moving.
- While one node was impaired, later stalls of three other disks were not blamed.
- The new `diagnose --keys` under a leader of 56ceeca calls intact writes lost. That combination is unsupported, but nothing refuses it.
- Untested: the search for masked keys on S3, paged key sets, the deadline's floor, and tears of 512 bytes in tables.
