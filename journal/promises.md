# Promises of cluster version 3

This list is model-compiled from BRIEF.md and the documents, and the source text wins where they differ.
"(v3)" marks a promise that starts with `salvor upgrade finalize` on an upgraded cluster.

## B: Brief

| ID | Promise | Source |
| --- | --- | --- |
| B1 | An acknowledged write is never lost unless an operator explicitly approves a lossy recovery for one named partition. | BRIEF.md |
| B2 | Before it acts, the tool reports the exact range of writes that may be lost. | BRIEF.md |
| B3 | Without proof that a copy holds every committed write, the tool leaves the partition unavailable. It never serves a stale copy. | BRIEF.md |
| B4 | Each partition has at most one primary accepting writes. A stale replica that comes back cannot accept writes. | BRIEF.md |
| B5 | After recovery, every read reflects all acknowledged writes. | BRIEF.md |
| B6 | A partition with a single live replica serves reads and refuses writes. | BRIEF.md |
| B7 | If the tool or the metadata service crashes mid-recovery, rerunning the tool reaches the same decision. | BRIEF.md |
| B8 | Scale: 400 nodes, 48,000 partitions of 10 GB, three replicas each, 900,000 writes/s at peak. | BRIEF.md |
| B9 | The tool recovers partitions whose copies are all down or damaged, as after a rack power failure or a careless rolling restart. | BRIEF.md |
| B10 | Many node processes run per machine. A fault layer under each data file crashes disks, loses writes and corrupts sectors. | BRIEF.md |
| B11 | PacificA: a metadata service assigns each primary and ballot, and records the drop order. A primary commits only once its backups have prepared. | BRIEF.md |
| B12 | The tool compares each survivor's ballot, committed point and prepared point against the drop history. | BRIEF.md |
| B13 | Recovery handles 6,000 all-dead partitions together, with metadata that lags the disks by seconds and nodes that rejoin mid-recovery. | BRIEF.md |
| B14 | A rebuild of 6,000 partitions of 10 GB is throttled, does not starve 900,000 writes/s, and finishes within an hour. | BRIEF.md |
| B15 | A partition is rebuilt by merging blocks of several damaged copies, and only blocks proven to be the same version are merged. | BRIEF.md |
| B16 | The system is written in Go. Research on PacificA and drop-order recovery precedes the design. | BRIEF.md |

## G: Guarantees and fault model

| ID | Promise | Source |
| --- | --- | --- |
| G1 | A loss report precedes its approval, and its decree range or key ranges contain every write that the approval loses. | docs/guarantees.md, Promises |
| G2 | Once a primary or lone reader serves, no earlier primary gets a new write acknowledged. A late acknowledgement is in the sealed history or an approved range. | docs/guarantees.md, Promises |
| G3 | Reads and writes are linearizable per key across recoveries, except for approved losses. | docs/guarantees.md, Promises |
| G4 | A stored decision survives any crash, and only an approval changes it. The same evidence gives the same decision in any order. | docs/guarantees.md, Promises |
| G5 | Entries and blocks merge only when their digests match the history. An older value never replaces a lost block's. | docs/guarantees.md, Promises |
| G6 | The guarantees hold under any mix of crashes, pauses, power cuts, torn writes, lost or late messages, one-way cuts, wall clock jumps and 2% monotonic drift. | docs/guarantees.md, Fault model |
| G7 | They hold under I/O errors, failed fsyncs, full or stalled disks, bad sectors, descriptor exhaustion, and deleted, truncated, replaced or unreadable files. | docs/guarantees.md, Fault model |
| G8 | They hold with empty mount points, copied directories, edited cluster files, and wiped or restored disks of nodes and members. | docs/guarantees.md, Fault model |
| G9 | They hold when one disk of each write set silently loses its newest synced writes. | docs/guarantees.md, Fault model |
| G10 | A write is acknowledged only when the whole write set, at least two replicas, has it durably. Reads see committed state only. | docs/architecture.md, Replication |
| G11 | A bad sector costs one block. `EIO` from a write or fsync ends the node without an acknowledgement; `ENOSPC` and `EMFILE` do not end it. | docs/architecture.md, Storage |
| G12 | A node with a full disk leaves its write sets, stays a witness, donor and lone reader, and rejoins when space returns. It also starts on the data of 96aa0f9. | docs/architecture.md, Storage; CHANGELOG.md |
| G13 | A primary that reaches the metadata service but no other node is replaced within two leases. | CHANGELOG.md, Recovery |
| G14 | One bad sector in a Raft file loses nothing. A member checks and replaces its files 30 s after start, then hourly. | docs/formats/raft.md, Raft files of a metadata member |
| G15 | A node is down after a lease without a heartbeat, or 50 ms with a closed connection. A stalled TCP connection or a CPU shortage causes no failover. A wrong verdict never costs data. | docs/architecture.md, Failure detection |
| G16 | An unreachable node (after a lease + 0.6 s), or one with a slow disk, slow link or pauses (6 s), loses its spare roles, with an alarm. It is cleared after about 6 s without a symptom. An overload blames nobody (v3). | docs/architecture.md, Failure detection |
| G17 | A copy of a running node's directory permits no stale read. A crashed primary's lease is waited out although its node has restarted. | CHANGELOG.md, Failover and recovery |
| G18 | Partitions with two nodes at their reserve answer `SET` and `PUT` with `READONLY`. Reads, `DEL` and `EXPIRE` work, and deletes free space (v3). | docs/monitoring.md, Full disks |
| G19 | A copy takes under 1.5 times its live data, plus one flush and one merge step. A merge starts only with room for its output. Writes never wait for merges. | docs/formats/tables.md |
| G20 | The primary merges no table that a copy outside the write set has or is fetching, within stated bounds. A returning copy moves only what it missed. | docs/formats/tables.md, Protected tables |
| G21 | Table formats 1 and 2 are both read. An absent key costs one sector of each run of format 2 (v3). | docs/formats/tables.md |

## C: Clients

| ID | Promise | Source |
| --- | --- | --- |
| C1 | Any node serves any key over RESP. Keys (4 KiB) and values (1 MiB) are binary-safe. The partition is `crc32_ieee(key) mod partition_count`. | docs/clients.md, Clients |
| C2 | A write that ends `UNAVAILABLE`, `READONLY`, `TRYAGAIN`, `DAMAGED` or `ERR` was not applied. The first two return at once unless it was sent. | docs/clients.md, Errors and retries |
| C3 | Requests retry for 5 s (Go), or 4 s or three leases (RESP), so a failover is a delay, not an error. Cached routes work while the metadata service is down. | docs/clients.md, Errors and retries |
| C4 | Killing, freezing or isolating one node gives no `UNKNOWN` to Go clients or to RESP clients of other nodes. | CHANGELOG.md, Writes and clients |
| C5 | A write that Salvor retries is applied once, and gets its original receipt and `DEL` result, also from a new primary or lone reader. | docs/clients.md, Exactly-once writes |
| C6 | A write that ends `UNKNOWN` never overwrites a write that starts after that reply. | docs/clients.md, Exactly-once writes |
| C7 | `DEL` of a key in a lost block answers `DAMAGED` and changes nothing. `SET` on it works. | docs/clients.md, Exactly-once writes |
| C8 | `GET`, `SET`, `MGET`, `EXISTS`, `DEL`, `HELLO`, `AUTH`, `SELECT 0`, `RESET`, `PING`, `ECHO`, `INFO` and `QUIT` work, inline too. Unsupported commands and options are `ERR`. | docs/clients.md, RESP |
| C9 | `PUT` replies `[partition, ballot, decree]`. One failed key fails a multi-key command, and a partly applied `DEL` answers `UNKNOWN`. | docs/clients.md, RESP |
| C10 | Nothing runs after a refused `MULTI` until `EXEC`, `DISCARD` or `RESET`, or after a refused `SELECT` until `SELECT 0` or `RESET`. | docs/clients.md, RESP |
| C11 | Replies arrive in order. A command observes each earlier command of its connection on the same key. | docs/clients.md, Pipelines |
| C12 | After a client closes or half-closes, a write that has waited 0.5 s is neither started nor retried. | docs/clients.md, Commands that wait |
| C13 | After a pause (250 ms ended by SIGCONT, or any 2 s), a node closes its connections without running unstarted commands. | docs/clients.md, Commands that wait |
| C14 | A scan returns every key that exists throughout it. `COUNT` is capped at 1,000, and cursors stay below 2^53. | docs/clients.md, SCAN |
| C15 | An unreadable partition fails the call, and the same cursor continues later. An unknown cursor repeats keys and skips none. | docs/clients.md, SCAN |
| C16 | An oversized key, value or command (65,536 arguments, 16 MiB) is `ERR`, and the connection continues. Malformed input closes it. | docs/clients.md, Limits |
| C17 | Beyond 4,096 connections or 256 MiB for all, the reply is `TRYAGAIN`. An `MGET` reply over 64 MiB is `ERR`. A 20 s stall closes the connection. | docs/clients.md, Limits |
| C18 | `Open` fails without routes within the timeout. A `Client` is safe for concurrent use. | docs/clients.md, Go client |
| C19 | Cancellation or `Close` fails reads and unsent writes at once with `ErrTryAgain`. A sent write returns by the context's deadline, or normally 1 s after cancellation. | docs/clients.md, Go client |
| C20 | Beyond 262,144 pending requests or 256 MiB (half without a responding node), requests fail at once with `ErrTryAgain`. | docs/clients.md, Go client |
| C21 | Each request error matches one of six sentinel errors with `errors.Is`, and begins with its RESP prefix. | client/client.go, errors |
| C22 | `Scan` yields a key that exists throughout exactly once, by partition and then in byte order, and fails at an unreadable partition. | client/client.go, Scan |
| C23 | `Submit` does not block, copies the key and value, and calls `done` exactly once. | client/request.go, Submit |
| C24 | `CLUSTER`, `COMMAND` and `CLIENT` serve the cluster clients of redis-py, ioredis, node-redis and go-redis, which leave a dead node. No node answers `CROSSSLOT`. | docs/cluster-clients.md |
| C25 | Slots spread evenly over the live nodes that serve, without draining or impaired ones. Only the slots of a node that leaves or returns move. `SMIGRATED` announces it. | docs/cluster-clients.md, Slots |
| C26 | A `SCAN` call reads at most 1,024 deleted or replaced records or 4 MiB of a partition. `SKIP UNAVAILABLE` and `ScanAvailable` name the partitions that they skip. | docs/clients.md, SCAN |
| C27 | Unsent commands for an unavailable partition are refused at once. A sent write delays only later replies of its own connection. | docs/clients.md, Pipelines |
| C28 | A node accepts 49,152 requests and 32 MiB at a time. An overload is refused with `TRYAGAIN`. | docs/clients.md, Limits |
| C29 | Conditional writes and expiry commands have the syntax and replies of Valkey 9 (v3). Before that version they answer `ERR`. | docs/expiry.md |
| C30 | A conditional write is linearizable and applied at most once. A retry gets the original receipt and previous value. No attempt is applied after a reply that the condition failed. | docs/expiry.md, Conditions |
| C31 | A key that has read as expired never returns. One wrong wall clock deletes nothing. With correct clocks a key expires at most 1 s early and 3 s late. The time of an outage counts. | docs/expiry.md, Expiry |
| C32 | A partition is merged without a request once 28% of its tables have expired. | docs/expiry.md, Space |

## R: Recovery

| ID | Promise | Source |
| --- | --- | --- |
| R1 | One complete copy serves reads and two accept writes. With `recovery: manual`, dead partitions wait for `recover`; failover stays automatic. | docs/recovery.md, Recovery |
| R2 | One witness that never stopped, stopped cleanly or crashed without a reboot is a proof. After a power cut two are needed, or one with `--trust-fsync` or a remote mark. | docs/recovery.md, The proof |
| R3 | A wiped or restored disk is no witness. The recovery point reaches every decree known to be committed. | docs/recovery.md, The proof |
| R4 | Copies that lose power together all remain witnesses. A sole restarted witness waits up to 2 s for the others. | docs/recovery.md, The proof |
| R5 | A tail verified by a mark or a clean stop never wins over another witness's longer history. | CHANGELOG.md, Recovery |
| R6 | A missing, truncated, foreign or older log file causes a refusal that names it and changes nothing. Restoring it needs no approval. | docs/recovery.md, Lost files |
| R7 | `accept-lost-files` is removed at the next start. The node then donates data as a new generation; no loss is approved. | docs/recovery.md, Lost files |
| R8 | An empty directory or an old image starts a new generation. The old generation resumes when its disk returns. | docs/recovery.md, Lost files |
| R9 | A bad `identity` is taken from the log, and a bad table from peers. A running node rewrites a deleted identity or log. Unrelated files are kept. | docs/recovery.md, Lost files |
| R10 | During `EACCES` or `EROFS` a node holds no role and gives evidence; `status` and `diagnose` report it. It rejoins without a restart. | docs/recovery.md, Local errors |
| R11 | A report gives the best copy, the decrees at risk, those certainly and likely lost, a proven time window, up to 1,000 keys per survivor, and each lost block's key range. | docs/recovery.md, Loss reports |
| R12 | A token is refused, with no change, if the partition, epoch, best copy, decree range or lost blocks differ. | docs/recovery.md, Approvals |
| R13 | An approval is stored before it acts, is idempotent, and shows its author and time in `history`. New decrees start above the lost range. | docs/recovery.md, Approvals |
| R14 | Unless two members of the last write set were fenced, or one that never stopped, an approved partition serves only after the isolation timeout. | docs/recovery.md, Approvals |
| R15 | A lost block stops no recovery: only reads that need it answer `DAMAGED`. | docs/recovery.md, Approvals |
| R16 | Keys of an approved block without a newer value stay absent on every copy, even after an approved loss of decrees. | docs/recovery.md, Approvals |
| R17 | The primary salvages a lost block from any copy's older data that reaches the table's last write and missed no block approval, however many seals it missed. Other data stays in quarantine with an alarm. | docs/recovery.md, Approvals |
| R18 | Entries that a seal removes stay in quarantine until they are purged; an ordinary failover keeps nothing (v3). `export` prints one JSON line per write and node. The scrub covers the items. | docs/recovery.md, Quarantine |
| R19 | A returning copy with entries beyond an approved loss raises an alarm until a purge or its restart, also if decommissioned. | docs/recovery.md, Quarantine |
| R20 | A wiped, damaged or restored member catches up before it votes. | docs/recovery.md, Lost metadata |
| R21 | If the service loses entries, the first node that has seen one stops its decisions, with an alarm. Partitions serve until the isolation timeout. | docs/recovery.md, Lost metadata |
| R22 | `meta rebuild` approves no loss. It waits for every node that a disk or cluster file names, except `--gone`. It proves a partition only if all its copies were heard, no later relocation is known, and fewer nodes are unheard than the relocation quorum. | docs/recovery.md, Lost metadata |
| R23 | An unheard node that returns before an approval is a witness again (v3). A relocation takes effect only once its quorum has synced it. | docs/recovery.md, Lost metadata |
| R24 | With two intact copies and no earlier lease left, one record seals and opens a partition, never after an approval (v3). | docs/recovery.md, Recovery |
| R25 | With `mark_holders`, a node acknowledges nothing until all holders have stored its mark. A lone witness whose log reaches a mark proves its partitions. One below a mark raises an alarm. Wiped or restored holders prove nothing (v3). | docs/recovery.md, Remote marks |
| R26 | A partition proven by a mark accepts writes only after the isolation timeout, unless a second member returns. A failed holder stalls writes for about one lease. The setting applies at once. | docs/recovery.md, Remote marks |
| R27 | A node that has lost both copies of a log record, or of `log/catalog` without a marker or mark, is no witness until it has caught up. | docs/recovery.md, Lost files |
| R28 | The decree limit leads by at most the writes of two isolation timeouts, or 64, and falls with the traffic (v3). Without a quorum a quiet partition accepts 32 to 64 writes, and reads continue. | docs/recovery.md, The decree limit |
| R29 | An approved damaged entry loses only itself, for up to 256 ranges: its key keeps its previous value, and later entries stay. It never replaces a later write (v3). | docs/recovery.md, Damaged entries |
| R30 | `diagnose --keys` names each key or receipt that a pending or approved loss may affect. A receipt without a match is safe. `--csv` lists all reports, worst first. | docs/recovery.md, Which keys; All reports |
| R31 | `history` shows the newest 32 donations of a partition (v3). | docs/recovery.md, Which copy supplied what |
| R32 | `quarantine replay` applies only writes that an approval has lost, never over a later write or delete, and is safe to repeat (v3). | docs/recovery.md, Replay |
| R33 | Without `--force`, `quarantine purge` keeps the items of a partition with a loss report, or with a write that a replay would apply or refuse (v3). | docs/recovery.md, Purge |
| R34 | A copy that returns with committed writes that its partition lacks stops the partition, durably, with a loss report. The approval changes no data and resumes service (v3). | docs/recovery.md, Contradictions |

## A: Archive (v3)

| ID | Promise | Source |
| --- | --- | --- |
| A1 | The archive holds only committed writes, delays none, and is never a witness. | docs/guarantees.md, Promises |
| A2 | After `archive sync` it has every earlier acknowledged write. `verify` checks every digest, and exits with 3 for a corrupt or missing object. | docs/archive.md, Commands |
| A3 | A recovery takes lost blocks, entries and sealed partitions from it without an approval. For an open partition, the loss report starts after its last write. | docs/archive.md, In a recovery |
| A4 | `restore` gives each partition a prefix of its history, verified by digest, up to the requested time, or names the gap. It refuses a used cluster and changes nothing in the source. | docs/archive.md, Restore |
| A5 | Writes that an approval abandoned are never restored, once the next server has reached the store. Keys keep their expiry. | docs/archive.md, Restore |
| A6 | Every time within `archive_retention` is restorable, and so is the latest point. A missing object is replaced within about 10 minutes. | docs/archive.md, Retention; Commands |
| A7 | `archive_behind` appears after 2 s of errors or 5 s of lag. Store credentials appear in no log or report. | docs/archive.md |

## D: Rebuild, drain, placement and scrub

| ID | Promise | Source |
| --- | --- | --- |
| D1 | A new copy is due after 5 s with one working copy, or 10 min with two (60 min while a quarter of the nodes, at least five, have recently gone down). A stalled new copy is replaced. | docs/rebuild.md, What is copied |
| D2 | A copy starts at once for a decommissioned or wiped node. The balancer runs 30 s after a change, and restores the zone and rack rules and a copy count within 20% of the mean. | docs/rebuild.md, Where it goes |
| D3 | A target keeps free half of its data plus its largest partition, has at most 1.25 (or 1.75) times the mean number of copies, and is in another zone and rack if possible. | docs/rebuild.md, Where it goes |
| D4 | Finished blocks survive the loss of a source or the leader, and a target restart. If the old copy returns first, the new one is deleted. | docs/rebuild.md, Transfers; What is copied |
| D5 | `rebuild pause` stops new copies, but returning copies catch up. `resume` restarts the deadline. | docs/rebuild.md, Rebuild |
| D6 | `rebuild set` stores a deadline per copy (1 h), a write p99 factor (1.2), or a fixed rate per node that overrides both. | docs/rebuild.md, Rebuild |
| D7 | `rebuild status` shows remaining bytes, rate, finish time and limiting node. `estimate` gives the copies, bytes and time for lost nodes. | docs/rebuild.md, Rebuild |
| D8 | A copy always gets the rate that finishes it by 90% of its deadline. If that exceeds the latency budget, `status` raises an alarm. | docs/rebuild.md, Rate |
| D9 | A former copy is deleted only after three members have verified their log and tables on the device. | docs/recovery.md, Former copies |
| D10 | Primaries return to their preferred nodes once a partition has been healthy for 30 s. | docs/architecture.md, Replication |
| D11 | Every read is verified. A scrub runs 30 s after each recovery, and weekly on the whole node. | docs/architecture.md, Storage |
| D12 | A scrub reads the device, and repairs a bad sector under cached pages too. | docs/formats/tables.md, Local faults |
| D13 | `ok-to-stop` exits with 3 unless each affected partition stays writable and the members keep a quorum. It takes nodes, members, racks and zones. A process that does not answer counts as down. | docs/commands.md, Operator commands |
| D14 | `drain` waits until the node is safe to stop, reserves that against other drains, and hands off its roles until its restart. | docs/commands.md, Operator commands |
| D15 | A rolling restart with `drain` gives the Go client no errors. | docs/runbook.md, Safe rolling restart |
| D16 | Second copies go first, by refused writes per byte. A rebuild that cannot finish raises an alarm. The latency factor slows only third copies. | docs/rebuild.md, What is copied; Alarms |
| D17 | A returning copy reads fetched tables back before it gives up the data that they replace. If the partition waits for it, it opens first (v3). | docs/recovery.md, Former copies |
| D18 | The scrub after a recovery ends within 24 hours and the weekly one within its week. Both resume after a restart. | docs/rebuild.md, Scrub |

## O: Operation

| ID | Promise | Source |
| --- | --- | --- |
| O1 | Exit codes: 0 done, 1 failed or refused, 2 wrong usage (a repeated flag too), 3 ran and found a problem. | docs/commands.md, Output and exit codes |
| O2 | `--json` prints one unabridged document on standard output, with `[]` for an empty list and `{"error": ...}` on failure. | docs/commands.md, Output and exit codes |
| O3 | Keys and values print with Go escapes, which `diagnose --key` accepts. One SIGINT or SIGTERM stops a command cleanly, a second at once. | docs/commands.md, Output and exit codes |
| O4 | A dead or paused member adds no delay. A command waits 10 s for an election, and 20 s for a silent member. | docs/commands.md, Operator commands |
| O5 | `status` counts partitions by state and names down racks, draining nodes and alarms. `history` shows write set changes, seals and approvals. | docs/commands.md, Operator commands |
| O6 | `diagnose` and `recover --dry-run` change nothing. `diagnose` exits with 3 for a dead or damaged partition, `recover` for one that stays dead or stalls. | docs/commands.md, Operator commands |
| O7 | `scrub` exits with 3 and `quarantine` with 1 for an unreachable node. `checkpoint` fails for a dead or read-only partition. `scrub` exits with 3 for an unrepairable block or a timeout. | docs/commands.md, Operator commands |
| O8 | `decommission` never approves a loss, and refuses to leave fewer than three nodes. `recommission` undoes it. | docs/commands.md, Operator commands |
| O9 | `diagnose` fits 24 lines at any scale, and ranks racks and nodes by the partitions that they prove. | docs/commands.md, Triage |
| O10 | `report` gives the state, timeline, decisions, approvals and ranges at risk, with at most 200 rows per table; `--json` has all. | docs/commands.md, Incident report |
| O11 | `recover` is safe to interrupt and repeat. `--wait` returns once nothing is dead. An approval takes exactly one partition and token, and waits until it is in effect. | docs/commands.md, Recover |
| O12 | `inspect` writes nothing and needs no cluster. It exits with 1 for an unreadable or in-use directory, and refuses mixed clusters or duplicate nodes. | docs/commands.md, Offline inspection |
| O13 | `inspect --export` prints the writes of the quarantine, tables and log, and exits with 1 for anything unreadable or for the tables of a lost log. `--verify-tables` lists bad blocks. | docs/commands.md, Offline inspection |
| O14 | Each runbook section runs as written on one machine. | docs/runbook.md, Setup |
| O15 | A member is replaced without a service stop. Growth from three to five keeps histories, and partitions serve during it. | docs/runbook.md, Replace a metadata member; Grow to five metadata members |
| O16 | `init` never overwrites a file. Processes start in any order. Only `bootstrap` creates partitions. It stores nothing unless every node reports an empty directory, and a repeat changes nothing. | docs/deployment.md, steps 1 and 2 |
| O17 | A process locks its data directory and refuses another's. A duplicate of a live node is refused, with a 10 min alarm. | docs/deployment.md, steps 1 and 2 |
| O18 | A node is added, or moved to a new address with its disk, without restarting another process. | docs/deployment.md, Add or remove a node; Move a node |
| O19 | Upgrades roll, and can be reverted until `upgrade finalize`, which is refused until every process not decommissioned has run the new program. | docs/deployment.md, Upgrade |
| O20 | An unknown, repeated or invalid field is an error with its line. Another cluster ID or partition count is refused. Node order is irrelevant. | docs/deployment.md, The cluster file |
| O21 | Stored settings override the file. `settings set` changes them live (`log_size`, `cache_size` at the next start), and refuses a lease under 300 ms. | docs/deployment.md, Settings |
| O22 | After a full stop, data of 96aa0f9 opens without `bootstrap`, and Go client source is unchanged. 96aa0f9 refuses the new directories. | CHANGELOG.md, Upgrade from 96aa0f9 |
| O23 | Salvor is one static Linux binary. `scripts/release` writes amd64 and arm64 archives and `SHA256SUMS`. | docs/install.md, Installation |
| O24 | A crash ends with SIGABRT, and the unit restarts after 1 s (11 s after exit code 2). The units pass `systemd-analyze verify`. | docs/install.md, systemd |
| O25 | Clients cannot take disk or replication descriptors. Below about 380 + 12 per node (member: 200 + 3), a server refuses to start and names the need. | docs/install.md, File descriptors |
| O26 | Without a metadata quorum, `status`, `diagnose` and the web page name the members to power on and give a provisional report without tokens. | docs/commands.md, Without a metadata quorum |
| O27 | With three zones, each has one copy of every partition, so the loss of one leaves every partition writable (v3). | docs/deployment.md, Zones |
| O28 | A process refuses a file system that serves `O_DIRECT` from the page cache. | docs/deployment.md, step 2 |
| O29 | A server survives SIGHUP, and the exit or stall of the reader of its standard error. | CHANGELOG.md, Changed behaviour |
| O30 | The upgrade from 877d2b1 rolls and keeps the stored settings. `upgrade finalize` exits with 0 only at the command's highest version. | CHANGELOG.md, Upgrade from 877d2b1 |

## M: Monitoring and web page

| ID | Promise | Source |
| --- | --- | --- |
| M1 | `/healthz` answers 200 from process start, during replay too. `/readyz` answers 200 only when `ready`, otherwise 503. | docs/monitoring.md, Monitoring |
| M2 | A node without a lease renewal within `isolation_timeout` is `waiting` and refuses clients. A member without a leader, or behind it, is `waiting`. | docs/monitoring.md, Monitoring |
| M3 | `/metrics` has each listed metric. Names with `_total` are counters. Only the leader exports cluster metrics. | docs/monitoring.md, Prometheus |
| M4 | The example alerts for dead and read-only partitions and a lost quorum fire before the isolation timeout. | docs/monitoring.md, Prometheus |
| M5 | Each log record has `time`, `level`, `msg` and `process`. The leader logs each approval, decommission, setting, upgrade and metadata rebuild with the operator's name. | docs/monitoring.md, Logs |
| M6 | `web` is read-only, binds 127.0.0.1 with a random path, refuses a non-loopback `Host`, and works for a `reader`. | docs/commands.md, Web page |
| M7 | The page refreshes every 2 s. After a node starts or stops, a failed request or 5 s of silence, it says it is out of date and removes the loss report. | docs/commands.md, Web page |
| M8 | `status` lists each condition with its kind, severity, subject, cause and next command, and counts damaged partitions. | docs/monitoring.md, Conditions |

## S: Security

| ID | Promise | Source |
| --- | --- | --- |
| S1 | With credentials, every port requires TLS 1.3 and authentication. Without them, processes bind only loopback. | docs/security.md, Security |
| S2 | Secret files have mode 0600, and a world-accessible one is refused. Flags and variables never hold a secret. | docs/security.md, Files |
| S3 | A `reader` runs only the listed read-only commands and reads metrics, and sees no values. A `client` only reads, writes and follows routes. | docs/security.md, Roles |
| S4 | Both sides check the peer's role and name. A node registers only under its own ID. A command for another cluster ID is refused. | docs/security.md, Roles |
| S5 | An approval is recorded under the certificate's name, or the claimed `user@host` without credentials. | docs/security.md, Issue credentials |
| S6 | Certificates are valid from 1970 for a default 10 years from issue, never beyond the authority. An expired authority issues none. | docs/security.md, Issue credentials |
| S7 | With credentials, every command but `AUTH`, `HELLO` and `QUIT` answers `NOAUTH` before authentication. | docs/clients.md, RESP |
| S8 | A connection closes after 32 commands or 20 s without `AUTH`, a 4 s handshake step, or a message over 64 MiB (client: 8 MiB). | docs/security.md, Limits |
| S9 | HTTP answers 429 beyond 64 running requests, 431 beyond 16 KiB of headers, and 400 beyond 1 MiB of body. | docs/security.md, Limits |
| S10 | Processes reload credential files every second, and keep the earlier ones if the new ones are unusable. | docs/security.md, Renew a certificate |
| S11 | `revoke` needs no metadata quorum, closes the credential's connections at once, and reaches a process that was down when it next connects (v3). | docs/security.md, Revoke a credential |
| S12 | The authority rotates without a restart. `switch` and `retire` refuse until every process has the files of the step before. | docs/security.md, Rotate the authority |

## T: Load, history checker and drills

| ID | Promise | Source |
| --- | --- | --- |
| T1 | `load` is open-loop, counts latency from the scheduled time, and reads back every written key. | docs/drills.md, Load |
| T2 | A history file is never overwritten, and the history of a killed `load` can be checked. | docs/drills.md, Load |
| T3 | `check` detects `lost_write`, `not_linearizable`, `late_write`, `phantom_value`, `refused_write_applied` and `duplicate_receipt`. | docs/drills.md, Check |
| T4 | Only `passed` exits with 0. A timeout, or a value from a missing history, is `inconclusive`. `--cluster` or `SALVOR_CLUSTER` makes new final reads, unless `--offline` is given, and an unreadable key then fails. | docs/drills.md, Check; CHANGELOG.md |
| T5 | `--loss-report` lists the writes to resend, and tolerates only reported losses, never an older value for a lost block. | docs/drills.md, Check |
| T6 | A drill exits with 1 after a failed step, a violation, a failed final read or a panic. It never approves a loss. | docs/drills.md, Drills |
| T7 | No process remains after a drill, even after Ctrl-C, and no file without `--keep`. `--seed` fixes the faults and operations. | docs/drills.md, Drills |
| T8 | `power-event` kills at least an eighth of the partitions, `bad-sectors` ends with a clean scrub, and each `chaos` round ends healthy. | docs/drills.md, Drills |
| T9 | A scenario error names its line and field. Unknown targets are refused before any process starts. | docs/drills.md, Scenario files |
| T10 | `local up` returns when all partitions are healthy, and stops its processes on failure. `wipe` refuses a running target. | docs/commands.md, Local cluster |
| T11 | `kill` keeps unsynced writes and shared memory, and `power-cut` discards both. A random fault prints its seed. | docs/commands.md, Local cluster |
| T12 | `demo` shows a refused stale copy, recovers, verifies every acknowledged write, and leaves no process or file. | `salvor demo --help` |

## Stated exclusions

- Two disks of a write set that lose synced writes, or one with `--trust-fsync`; a memory image that answers alone; a member's disk that loses synced writes; an uncontradicted restore without `--restored`; drift above 2%; faulty memory, digest collisions, malicious processes (docs/guarantees.md, Outside the model).
- Transactions, or a change of the partition count (README.md, Limits).
- Multi-key atomicity, order across keys or among `Submit` calls, deduplication of an application's resends, any bound on a write without a reply (docs/clients.md).
- Per-key access, disk encryption, protection from connection exhaustion (docs/security.md, Not covered).
- Final verdicts from `inspect`, or exact counts in the power-on plan (docs/commands.md).
- Single-block damage and complete scrubs without `O_DIRECT` (docs/deployment.md, step 2).
- A leader after two of three members are wiped; detection of three kinds of older Raft files (docs/formats/raft.md, Limits).
- Without a cluster, `check` passes with `unverified_keys`. It can miss a late delete (docs/drills.md, Check).
- A Redis library's resends, expiry when most wall clocks jump, the archive's lag, and a snapshot across partitions (docs/guarantees.md, Limits of the promises).
- Contradictions whose writes the copy does not know to be committed, or after three further seals and a checkpoint (docs/recovery.md, Contradictions).
- The units are untested under a running systemd (docs/install.md, systemd).

## Where the documents promise less than the brief, or contradict each other

The rows that cite a command's help or a source file were compiled at 877d2b1.

| Statement | Differing statement |
| --- | --- |
| No unapproved loss or stale read, unconditionally (BRIEF.md) | Only within the fault model (docs/guarantees.md, Outside the model) |
| The exact range of writes (BRIEF.md) | A superset: `decree_limit` leads by up to two isolation timeouts of writes, or 64; no useful bound after `meta rebuild` (docs/recovery.md, Loss reports; Lost metadata) |
| A single live replica serves reads (BRIEF.md) | Only a proven one; not a sole witness after a power cut (docs/recovery.md, The proof) |
| A rerun reaches the same decision (BRIEF.md) | Only once stored, or on the same evidence (docs/guarantees.md, Promises) |
| At most one primary (BRIEF.md) | A former primary may acknowledge an earlier write after its successor opens (docs/guarantees.md, Promises) |
| Every read after recovery reflects all writes (BRIEF.md) | Reads may answer `DAMAGED` (docs/recovery.md, Approvals) |
| Rebuilds finish within an hour (BRIEF.md) | The hour is per copy, after a delay of up to 60 min; full scale is only modelled (docs/rebuild.md) |
| Rebuilds are throttled (BRIEF.md) | The deadline overrides the latency budget; an overdue copy is unthrottled (docs/rebuild.md, Rate) |
| The drop order is recorded (BRIEF.md) | Only 14 changes per partition at 48,000 partitions (docs/commands.md, Incident report) |
| Every caller authenticates (docs/security.md, Security) | `/healthz` and `/readyz` need nothing (docs/monitoring.md, Monitoring) |
| A reader runs commands that change nothing (`salvor issue --help`) | The list omits `quarantine list` (docs/security.md, Roles) |
| `scrub` exits with 3 for a node's error (`salvor scrub --help`) | The command "fails", which is code 1 (docs/commands.md, Operator commands) |
| A cancelled write returns in about 1 s (client/client.go) | An attempt may last 8 s (docs/clients.md, Exactly-once writes) |
| Keys of an approved block stay absent (docs/guarantees.md, Promises) | Not for version 1 approvals; an older checkpoint can make the range a lost block again (docs/recovery.md, Approvals) |
| The latency factor is 1.2 (`salvor rebuild set --help`) | The goal is 1.25, and is missed (docs/rebuild.md, Drill; Separate machines) |
| An approval loses the damaged entry (docs/recovery.md, Damaged entries) | The write may survive or return in a table built before the failure (docs/guarantees.md, Limits of the promises) |
