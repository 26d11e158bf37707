# Promises of cluster version 5

Compiled by a model from the documents before any independent test of these features. The source page wins where they differ. Pages are under `docs/`.

| ID | Promise | Page |
| --- | --- | --- |
| MK1 | Remote marks are on in new clusters. A node has three to six holders, and acknowledges nothing until all have stored its mark | design/recovery.md, Remote marks |
| MK2 | A log that reaches its mark proves its partitions alone. A log that ends below a mark is no witness, and raises an alarm | design/recovery.md, Remote marks |
| MK3 | A failed holder stalls writes for at most a lease, while the metadata service has a quorum | design/recovery.md, Remote marks |
| MK4 | Without a witness, marks end the loss range at the last write. A copy or an archive that reaches that end needs no approval | design/recovery.md, The end by remote marks |
| SL1 | New clusters map keys by Redis slots and hash tags. The stored key hash overrides any cluster file, and only a restore changes it | reference/clients.md, top |
| SL2 | Any node accepts any key. A cluster client reaches the primary directly for at least 93% of the keys | reference/cluster-clients.md, Slots |
| SL3 | Libraries follow moved slots, and leave an isolated node. A command refused as a signal is not applied, and none overtakes it. A standalone client gets no signal | reference/cluster-clients.md, When slots move |
| SL4 | The `DBSIZE` replies of all nodes add up to the key count, or the command fails | reference/cluster-clients.md, Slots |
| DT1 | Strings, counters, hashes, lists, sets and sorted sets have Valkey 9's syntax, replies and errors, in RESP2 and RESP3 | reference/data-types.md, top |
| DT2 | Every type takes an expiry. Every command is linearizable and applied once | reference/data-types.md, top |
| DT3 | `MGET`, `EXISTS`, `DEL`, `UNLINK` and `MSET` are atomic in each partition, and `UNKNOWN` if partly applied. Other commands across partitions answer `CROSSSLOT` before anything runs | reference/data-types.md, Several keys |
| DT4 | A collection has no size limit. A command costs in proportion to the elements that it names or returns, with listed exceptions. Beyond a limit it answers `ERR` and has no effect | reference/data-types.md, Costs and limits |
| DT5 | A collection's scan cursor is valid on every node, never expires, and returns each lasting element exactly once | reference/data-types.md, Costs and limits |
| DT6 | A collection that has lost an element answers `DAMAGED` until it is replaced or accepted. Elements of a deleted, replaced or expired collection never return | design/transactions.md, Records and Recovery |
| TX1 | A transaction is atomic, isolated and applied at most once. A refused command or `WATCH` gives `EXECABORT`. After any error of `EXEC` but `UNKNOWN`, nothing has taken effect | reference/data-types.md, Transactions |
| TX2 | `EXEC` answers null if a watched key has been written or has expired. `WATCH` waits for all earlier commands | reference/data-types.md, Transactions; reference/clients.md, Pipelines |
| TX3 | For 24 hours, a transaction with the same `SALVOR.ONCE` key and ID does nothing, and gets the first one's replies and receipt. One with other commands is refused | reference/data-types.md, Transactions |
| TX4 | A recovery or a restore keeps or loses a transaction as a whole, unless an approved report names its keys | guarantees.md, T |
| TX5 | A replay applies a lost transaction at most once, or lists it | guarantees.md, R |
| TX6 | A transaction that panics, or that writes a string or an element on a full disk, is refused, and the node continues | design/transactions.md, Limits |
| PX1 | A command outside a credential's prefixes, or a write with a read-only credential, is refused as a whole with `NOPERM` | reference/security.md, Separate applications |
| PX2 | `SCAN`, `DBSIZE`, an export and the feed show only the permitted keys | reference/security.md; import-export.md; reference/feed.md |
| MB1 | `meta add` and `meta remove` change or move one member with no restart and no new cluster file, and can be repeated | operations.md, Add, move or remove metadata members |
| MB2 | A removal is refused unless a quorum of the remaining voters answers. A removed member has no effect | operations.md, the same section |
| MB3 | A standby replaces a voter that has been down or behind for `replace_after` | operations.md, Keep a metadata standby |
| EX1 | An export has each partition as of one committed position, with types and expiries, or names it as missing and exits with 1. A repetition writes only the missing files | import-export.md, Export |
| IM1 | An import replaces no key, except another import's unfinished collection. One bad record means that nothing is imported | import-export.md, Load data; guarantees.md, X |
| IM2 | A repeated import applies no record twice, and keeps later changes and deletes. After an approved loss it needs `--after-loss` | import-export.md, Load data |
| IM3 | Import and export exit with 0 only when complete, and keep the latency budget. An import leaves a fifth of each disk free | import-export.md, top and Speed |
| FD1 | The feed delivers only committed changes, at least once, in each partition's order and as whole transactions, or a `gap` that names the omitted decrees | guarantees.md, F; reference/feed.md |
| FD2 | An approved loss is a `loss` event. The feed follows failovers, and resumes from its cursor after a crash | reference/feed.md, Losses; feed.md |
| FD3 | An export followed by the feed from that export gives an exact copy. Applying a suffix again changes nothing | feed.md, Keep a copy |
| FD4 | A consumer pins nothing and delays no write. A node retains the stated amount of entries, also across a power cut | reference/feed.md, Retention |
