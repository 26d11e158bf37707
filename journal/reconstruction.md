# Rebuilding the metadata from the held log

## Problem

`meta rebuild` inferred the lost log from the replicas' records. Each counterexample added a heuristic: relocations, former runs, heard disks, approval times, terms from the
wall clock. Most of the README's first 24 known issues were its false proofs and needless approvals. `meta/reconstruction` now reads the log from its holders, and either proves
it or asks for an approval of every partition. [The design](../docs/design/metadata.md) has the argument.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Stored fields of the old rebuild | `model.RetiredList` and `RetiredNumber` decode anything and encode zero | Keeping the six structs only to decode them. `ReturnedDisk` is still applied, because logs of version 3 have it |
| The previous program's rebuild | New nodes do not answer it | A dump without evidence. That rebuild would trust relocations that the new program no longer stores |
| `--gone` | The node is unheard and not awaited. Its evidence is used if it answers | Decommissioning it until its return, which needed the list of unheard disks, and would remove it from the roster |
| What a forced rebuild keeps without any snapshot | Settings, decommissioned nodes and the copy policy, from the definition on each node. The cluster time and the longest periods on any disk. Zones, drains and histories also need a snapshot; zones fall back to the cluster file | Deleting `Definition.Retained` as well: all holders may be unheard, and row 120 would return |
| The branch of a forced rebuild | The newest that no disk contradicts, or else the newest | Always the newest. A restored service has a higher term after one election, without any confirmed entry |
| The newest record | By ballot, then epoch | By revision. A suspended record then outranks the later record of a returned disk |
| A repeated rebuild | Ordinary changes on the running service, for the suspended partitions only | A new epoch from the old log. Every disk has the forced rebuild's revisions by then, so all copies would be foreign, and one approval would rule it out |

## Wrong guesses

The tables of fault histories, the rollback schedule and a review found these in the first version.

| Guess | Counterexample | Rule |
| --- | --- | --- |
| A heard disk continues the registered run | After a forced rebuild an unheard node has none, so a second rebuild was forced again | A node without a registered run has held nothing, and is heard |
| One above the highest heard epoch suffices | An upgrade that only a gone node stored had the same number and a higher tie-breaker, and halted the service | A forced epoch leads by 1,024 |
| Only confirmed revisions contradict | A node whose holder store fails applies entries that nobody holds | An applied revision that continues the log prevents a proof |
| A proof equals an election | An unheard lone reader can serve under an unconfirmed entry, so no record names its lease | The proposal waits for a lease, or for the isolation timeout if two nodes did not answer |
| A repeated rebuild sees what a direct one sees | A returned disk registers first, and forgets its newest revision and the end of its last log. Two images lost writes without an approval | `NodeRecord.Prior` keeps both. The repetition checks the heard marks and restores the saved committed points |
| Only a promise above the new ballot base is foreign | A later rebuild heard the promise, and the copy never assembled a record that was sealed under a lower ballot | Every promise outside the lineage's ranges is withdrawn |

A repeated rebuild proves no open partition from one witness, because it cannot await that witness's mark holders. A mark holder that returns after it refutes nothing.

## Figures

Single runs, on a 32-core machine with a load average between 40 and 180.

| Case | Result |
| --- | --- |
| 40 processes in 5 racks, without the metadata and one rack | Proven; every key is read and overwritten |
| 400 simulated nodes in 10 racks, the same | Proven with 40 unheard nodes. The test took 445 s, so its default is 40 nodes; see `-large-cluster-nodes` |
| 48,000 empty partitions on 10 processes | Proven in 4.1 s, of which 3 s wait for the absent node. Forced in 1.6 s. Repeated and proven in 1.1 s |
| 48,000 partitions with 1,700 random bytes of history each | The snapshot exceeds the message limit of 64 MiB, and is fetched in chunks. Three members commit an entry of 128 MiB in 3.5 s |

## Tests that had to change

Three reproductions (`gone-node-outranks-rebuild`, `rebuild-trusts-short-log`, `rebuild-trusts-restored-nodes`) rebuild without a proof, which is now refused. The first two
fail at that step. With `--force` as the only change, all three pass, as do their controls. The other five that rebuild pass unchanged.

Five concurrent promise scenarios once reported `seal_below_acknowledged_write`, one of them without any rebuild. In the four records that were examined, seals had wall times up to
44 ms after the monotonic time at which their approvals had returned, so the machine's wall clock had stepped. The checker compares the two clocks.
