# The independent promise check

The drills and the simulation share code and assumptions with the product. `test/promises` shares none: it was
written from the documents, and uses only the `salvor` binary, its own RESP client and Porcupine.

```sh
go test ./test/promises -duration 1ms -clusters 6 -timeout 0 -previous-binary "$PWD/salvor-old" -v   # one pass
go test ./test/promises -duration 1ms -clusters 6 -timeout 0 -short                                 # what CI runs
go test ./test/promises -duration 2m -run 'TestPromises/auto/lost_blocks' -seed 7 -v
```

## Promises and checks

| Promise | Check |
| --- | --- |
| P1: no acknowledged write is lost without an approval | All 3,000 main keys are read after each repair, and again after a final power cut of everything. Only writes whose receipts are in an approved range may be lost |
| P1: the report is exact | Each receipt above `best_copy` is inside the decree range and the time window. An absent key is inside `key_ranges` |
| P2: no service without proof | No success while only a dropped, restored, wiped or lying disk is up. `UNAVAILABLE`, `unproven`, exit code 3 |
| P3: one primary | A decree is acknowledged once. Decrees follow real time, and ballots never fall. Requests wait at a paused primary until it wakes |
| P4: linearizable per key | A zone test for keys with unique values, and Porcupine for keys with `DEL`. Reads also follow the order of receipts |
| P4: a lone reader serves reads only | Every key reads, and no write succeeds; the prefix is `READONLY` |
| P5: a rerun decides the same | The tool and the leader are killed three times in one recovery. Seals equal the earlier diagnosis, never change, and keep each acknowledged receipt |
| P6: only equal blocks merge | Most blocks are bad on every copy. A read gets the current value or `DAMAGED`, and after an approval no older value |
| Error prefixes | No read returns the value of a refused write. No prefix is undocumented |
| Receipts | The partition is `crc32_ieee(key) mod partition_count`. New decrees start above a lost range |
| Pipelines | Each reply fits its command. A command observes its pipeline's earlier writes of the key, and no later one |
| Approvals | Stale, altered and other partitions' tokens exit with 1. A repeat exits with 0. A discarded write is never served again |
| Quarantine, alarms | The export has every key of an approved loss, and a returning node raises an alarm |
| Manual mode | A dead partition stays dead until `recover` |
| Metadata is off the data path | Reads and writes succeed with all members killed. A node that is cut off refuses after the isolation timeout |
| Lost metadata | After a wipe or a rollback of all members, `meta rebuild` and `recover` lose nothing |
| Bad sectors, failed and full disks | Service returns without an approval, `scrub` exits with 0, and full disks still serve reads |
| `SCAN` | On the idle cluster it returns exactly the keys that `GET` finds |
| `--json`, state names | Each command prints one JSON document, and the states follow the faults |
| Unreadable quarantine item | `scrub` exits with 3 and names it, and with 0 after its file is removed |
| `drain` | In a rolling restart of all nodes, only requests through the stopped node fail. `status` names exactly the draining node |
| `decommission` | Not every partition is healthy while the node is a replica. A rebuild at 20 kB/s survives a power cut, and the node's disk is then wiped without a loss |
| Mass recovery | 7 of 8 nodes lose power with 1,200 partitions, three times. A node, the leader or both fail in a different stage of each recovery. Every third copy returns without an approval, and a last power cut falls among the handoffs |
| Overload | A node is paused, and one is killed or loses power, while the nodes refuse for an overload. Each large write has its own key, which is read back whatever its outcome |
| Upgrade | The data of an earlier binary reads whole and scrubs clean, after a stop, a kill and a power cut |
| Salvage | A copy that reaches the last write of a damaged table is in `waiting_for`, also once replaced. When it returns, every key reads without an approval or an alarm, also after six crashes, and after its disk is wiped |
| A stale copy of a lost block | The same keys answer `DAMAGED` after its return, also if an earlier binary wrote the table. `status` has an alarm, and the export has the last value that the copy saw of each key |
| A missed approval | Every read after the approval finds the block's keys absent, also from the returning copy as the lone reader, or as a primary on a slow link. A replaced copy is deleted, or goes to quarantine if it rejoins |
| An approved key never returns | The same after every copy that applied the approval is wiped, and the loss of their decrees is approved too |
| `UNKNOWN` (56) | Such a write, or `DEL`, never takes effect over a write that starts after the reply, or later in its pipeline. Every scenario is checked. One overwrites each key as soon as a node that is cut off has answered |
| A paused node (56) | A write that was sent and abandoned during the pause is never read, whether or not its connection had been accepted |
| Exactly once, with the original receipt | After eight rounds of faults, `inspect --export` shows each acknowledged write at exactly the ballot and decree of its receipt, no write at two decrees, and no refused write |
| One faulty node gives no `UNKNOWN` | None through the other nodes while the busiest primary is killed, paused, without power, or cut off: fully, one way, from the nodes, or from the members |
| A refused `MULTI` or `SELECT` (55) | Each command up to `EXEC`, `DISCARD` or `SELECT 0` fails, and changes no key |
| One sector costs one block (37) | Different sectors of one table are unreadable on all copies, and one in each log and member. Every key reads, and a second scrub repairs nothing |
| A failed fsync (38, 41) | Two replicas resume a fetch, or all logs are replayed, from pages that the device lacks. A power cut then loses nothing. After `ENOSPC` every node rejoins without a restart |
| Scrub reads the device (39) | It repairs sectors under cached pages, and finds nothing after the eviction |
| An image with memory (40) | A node's directory and mark are restored together after further writes, and the others lose power |
| Descriptors (43) | With 1,124 idle connections under a limit of 1,024, or with no descriptor for files, no node exits and no damage is reported |
| File mistakes (45) | The identity, the log, its newest segments, tables and Raft files are deleted, truncated or replaced by older versions on two copies, which start without the third. No write is lost, a refusal names the file, and after the undo those two serve alone. Files are also deleted under running nodes. Unrelated files stay |
| The cluster file is not trusted (46, 47) | No stale read from a primary that is cut off, after nodes and members restart with other leases in their files. Another partition count is refused with both values. Reordered and deleted lines change no generation |
| `settings set lease` (46) | No stale read when the lease is shortened or extended while a primary is cut off, also across an election |
| Empty mount points (48, 49) | Nothing is served from them, and the intact disks then need no approval |
| A cloned directory (50) | The clone exits with 1 each time, `status` has an alarm, and the original keeps its process and generation |
| A local error (51) | The primary with unreadable tables is replaced. `status` and `scrub` name the error, and count no damage |
| `recommission` (52) | Leaving fewer than three nodes is refused. Decommissioning a whole write set, up or down, is undone without an approval |
| A former copy (53) | It supplies a block that nobody had read, and that is bad on all three replicas |
| Export (54) | `inspect --export`, and the quarantine of the decommissioned nodes, have the last value of every key of an approved loss |
| Rolling upgrade | Restarting each member and `upgrade finalize` fail no request. `status` has each process's version |
| Upgrade with faults | Processes fail while both binaries run and tables merge. All roll back, and then forward. After `upgrade finalize`, a lone survivor is proven |
| A remote mark proves a lone survivor | The seal has the rule `remote_mark`, and writes resume without an approval, three times in a row with the other copies wiped. The power also fails in each stage of that recovery, and a holder's disk lies |
| A mark proves nothing else | A survivor that lost synced writes stays `unproven`: after its own restarts, with a wiped or restored holder, with only its former holders, after `mark_holders=0`, and as an image with memory. Random subsets return from six power cuts with one lying disk |
| Merges (71) | 12 MiB of one partition are overwritten and deleted, and each key is read before each write. Meanwhile copies are replaced, return, are wiped, lose power and fill their disks. Each replica then serves every key alone, and a scrub repairs nothing |
| An impaired node (70, 74, 75, 77) | A slow disk, a slow link and repeated pauses cost it every role, raise an alarm, and end with its return. Its stale copy is never served. After a one-way cut it stays out, with no `UNKNOWN` elsewhere |
| The 400 ms lease | No stale read from a primary whose pause or cut ends near the expiry, also together with the leader, or on the leader's side of a cut |
| No quorum | Service until the isolation timeout, and `UNAVAILABLE` after it. The reports are provisional, name the members, have no token, and no recovery point below a receipt |
| Zones | Without any one zone, every partition is degraded and writable |
| A hidden end of the history (59 to 62) | Nothing is served after `meta rebuild --gone` of the last write set, a second `bootstrap`, or the loss of two catalogs with their newest segments |
| A contradiction (65) | After two lying disks, the third copy stops the partition, also across a power cut. The report and the quarantine have the keys |
| SIGHUP (67) | No server exits |
| Conditions are linearizable and exactly once | 24 clients race `IFEQ`, `XX` and `GET` on six keys. A value is replaced at most once and is never observed afterwards, the value of a failed condition is never read, and no `IFEQ` fails on the current value. A lock of `NX` and `DELIFEQ` has one holder, which alone can release it |
| An expired key never returns | Not to any of seven commands, nor with the older value in its table: after power cuts, elections, `meta rebuild`, approvals and `restore`, and on lone readers, also with every wall clock set back a day |
| A key expires at most 1 s early and 3 s late | Also with one wall clock wrong by a day, and across outages. It stays after an acknowledged `PERSIST` or `EXPIRE` |
| `archive sync`, then `restore` | The record continues on the new cluster, so every rule applies across it: after crashes, cuts, approvals, `meta rebuild`, an upgrade, garbage collection, store outages, the repair of a damaged archive, and power cuts during the restore |
| A restore is a prefix of the history | Each partition has every write that was acknowledged before `--time` or a sync under load, and none that was sent later. Also at the limit of the retention, and after an empty mount point took objects |
| The archive as a donor | Lost blocks and sealed partitions return without an approval. Otherwise the report starts after the synced writes |
| Abandoned history never returns | Neither through a later recovery from the archive, nor a restore to the latest point or into the abandoned range |
| `diagnose --keys` | After every scenario with an approval, and in some before each approval, all receipts and keys of the partition are looked up. No lost one is safe, also after `meta rebuild`, and no kept one matches `receipt` |
| One damaged entry | The report and its row of `diagnose --csv` have that write alone |
| `quarantine replay`, `purge` | 25 histories of a key, from the log and from tables, after merges and a power cut. Three replays, of which one is killed, race each other and writes. None overwrites a later write, delete or expiry. A purge keeps unreplayed items |
| Deletes on a full cluster | They succeed, and writes then resume under the same disk limit |
| `CLUSTER SLOTS` | After a kill, a power cut or a network cut, each live node has every slot once, on live nodes |
| `revoke`, `authority` | An operator that was revoked while a member was down stays refused, across power cuts, elections and a rotation |

Not checked: 63 and 64, which need a real kernel's mounts, 66, the rebuild's space, order and placement (68, 69, 72, 73), 78, any
bound on latency, that a salvaging copy becomes the primary, the export of an item with its own damage, an approval whose tables
are gone, P7, `ok-to-stop`, the rebuild's rate and deadline, TLS, the Go client, `--trust-fsync`, `--restored`, clock jumps,
the memory limits of RESP, a suspended host (42), the units (44), unknown entry kinds and two cluster versions (57), the size
of the metadata (58), `SCAN` cursors above 8,192 partitions, the web page, an S3 store, the archive's lag and request rate,
the deletion of batches, the Redis libraries, revoked passwords, and clients during a rotation.

## Method

Each of 153 scenarios runs in auto and in manual mode, on a fresh cluster of 8 nodes, 4 racks and 24 partitions
(1,200 in `mass_recovery`), with a 6 s isolation timeout and a 512 KiB memory table. Ten connections per node send pipelines of one to five commands on
Zipf-distributed keys, at most about 3,400 operations per second in all. The load is closed-loop; half of the
connections time out after 1 s, so that requests keep arriving at a blocked node. The seed selects the faults, but not
their timing. A cluster has three mark holders if its scenario needs them, and otherwise none or three at random.

Porcupine's search is exponential in the concurrent writes of one key, and a failover blocks dozens on the hottest
key. Those keys therefore use the zone test of Gibbons and Korach. A unit test compares it with Porcupine on 5,000
random histories, and 62 doctored records each have to produce their violation.

## Counts

The first check (up to commit 498bbf0) ran 82 clusters and recorded 4,181,468 operations: 3,774,524 successes, 357,160
refusals, 989 `UNKNOWN` and 48,795 without a reply. It covered 342 approvals, 13,226 observations of seals, and 2,759
operations in intervals that forbid success. It found no lost write and no wrong answer, and three defects:

| Defect | Scenario | Failed runs |
| --- | --- | --- |
| After `meta rebuild --gone`, `n0` has an empty address. Requests to it fail, and partitions stay degraded | `metadata_loss_with_gone_node` | 2 of 2 |
| When all three disks of a partition fill at once, no node sends evidence. The partition is dead, and its report offers to restart it empty | `full_disks_serve_reads` | 1 of 2 |
| `scrub` reports one unrepairable block on every run, while `diagnose` lists nothing and all keys read | `random_destruction_with_replacement` | 1 of 4 |

The first two were found by running the commands of the interface by hand, and became scenarios afterwards.
`failed_and_full_disks` had passed, with small values only.

Three runs failed because the test was wrong:

- `lost_blocks`, twice: the documents do not name the fields of `key_ranges`, and the guess was wrong.
- `lone_reader`, once: it required two returning witnesses to reopen a partition whose lone reader is cut off. The
  seal ended with an entry that only the reader held, so the refusal was correct. The scenario now accepts exactly
  that diagnosis.

## Second check

One pass of the first 21 scenarios on commit 61179cf, with seed 331483677, ran 42 clusters and recorded 1,769,450
operations: 1,636,963 successes, 113,166 refusals, 367 `UNKNOWN` and 18,954 without a reply. It covered 164
approvals, 7,119 observations of seals, and 2,437 operations in intervals that forbid success. It found no
lost write and no wrong answer. The scenarios of the first two defects passed in both modes. The third defect did not
occur at random, so `unreadable_quarantine` now causes it, and passes. New and changed scenarios ran another 24
clusters and 950,780 operations on the same commit.

One run of the pass failed, because the checker was wrong. In `random_destruction`, a key lost its block with an
approval, was written at decree 925, and lost that write with a second approval of decrees 919 to 1853. It correctly
read as absent again, but the checker excused absence only until the next acknowledged write. It now excuses it again
once an approval has discarded every such write. The same record passes, and five doctored records, such as an absent
key between the write and its loss, do not.

The new `paced_decommission` found one defect, in 4 of 4 runs. The deployment guide said to stop a decommissioned node
once `status` shows every partition healthy. A live decommissioned node still counts as a replica, so `status` showed
24 of 24 healthy before any copy had moved. By hand, with the three replicas of one partition decommissioned, that
procedure left 1 partition dead, 2 read-only and 15 degraded.

Review of earlier corrections:

| Correction | Result |
| --- | --- |
| `lost_blocks`: field names | As strict. A renamed field would have decoded as an unbounded range, so the scenario now requires a bounded one. These small tables often have one block, whose range covers almost all keys of the partition |
| `lone_reader`: a seal that needs the reader | Weaker: it also accepted two witnesses that had lost an acknowledged write. Their best copy must now reach the last receipt |
| Incident 22: one lease of idle time before the fault | As strict; no assertion changed. Without it, seed 44 fails the precondition that the frame is written. With it, 100 seeds pass |

## Third check

The decommission defect is fixed, and `paced_decommission` passes. The second check's change to the checker
(`followsRetainedWrite`) was reviewed independently of its author. One pass of all 24 scenarios on commit 6592d77 ran
48 clusters and recorded 1,788,820 operations and 163 approvals, without a violation.

## Fourth check

The changes since commit 4bb1eab were reviewed independently of their authors: paired log syncs, messages encoded off
the leader's loop, 16 Raft entries in flight, batched handoffs, deferred third copies, slower probes, the client's
window, and the rebuild's pacing and buffer pool. The review found no defect in the code, and one outdated sentence on
handoffs in `docs/architecture.md`. No drill or fault test became weaker.

No scenario had enough partitions for the deferral, or enough load for the window, so `mass_recovery`, `overload` and
two upgrade scenarios were added. The first two fail when the product is changed:

| Change to the product | Result |
| --- | --- |
| The router reports a write that ends in flight as `TRYAGAIN` | `overload` finds 47 and 154 `refused_write_applied` in its two modes |
| The leader never plans a deferred partition again | `mass_recovery` ends with 777 degraded partitions. `overlapping_crashes` passes |

One pass of all 28 scenarios on commit af29243, with seed 78805929 and 4bb1eab as the previous binary, ran 56 clusters
and recorded 2,790,247 operations: 2,637,956 successes, 119,480 refusals, 1,595 `UNKNOWN` and 31,216 without a reply. It
covered 154 approvals, 8,765 observations of seals, and 1,869 operations in intervals that forbid success. It found no
violation.

Further runs on the same code, all without a violation:

| Run | Size |
| --- | --- |
| `mass_recovery`, `overload` and `paced_decommission` with `GOFLAGS=-race GORACE=atexit_sleep_ms=0` | Auto mode; no data race in any log |
| `mass_recovery` on 2 cores, both modes at once | 346 s |
| An upgrade from 4bb1eab with a Raft snapshot, which the scenarios are too small to write; by `salvor check` | 24,000 partitions, a 21 MB snapshot, after a stop and after a power cut |
| The Go client in an overload with a power cut of one node; by `salvor check` | 93,536 `TRYAGAIN`, 33,516 acknowledged writes |

Two runs did not pass, neither because of the product:

- The first `mass_recovery` required 33 primaries to change after the last recovery. On 2 cores, all but 15 handoffs had
  finished before it began to count, and those 15 followed. It now requires 33 more partitions with their preferred
  primary, or all of them, and passes with the same seed.
- The first run with the race detector exceeded the 10 minute timeout of `go test`. Such a binary sleeps for 1 s at
  exit, and the check runs hundreds of commands.

Not explained: in the run on 2 cores that failed, nodes with 450 replicas and 40 ms of disk latency took 26 s from their
start to their registration.

## Fifth check

Ten scenarios were added for the salvage (`salvage_test.go`). One partition gets 1,200 further keys, which the load only
reads. A node goes down, the others install two tables, and one block of the older table is zeroed on every other copy.
It decides about 180 keys: old, overwritten, deleted and new ones. The load's writes to that partition are suspended
until then, because one missed write prevents a salvage. The checker had accepted the last acknowledged value of an
approved key, so these scenarios record the keys that must stay absent.

One pass of all 38 scenarios on the store of commit 0ddda6e, with seed 1145222669 and e420841 as the previous binary, ran
76 clusters and recorded 3,832,294 operations: 3,575,048 successes, 213,861 refusals, 1,361 `UNKNOWN` and 42,024 without
a reply. It covered 205 approvals, 11,879 observations of seals, and 3,913 operations in intervals that forbid success.
It found no lost write and no stale value. 74 clusters passed, and `missed_approval_with_slow_link` failed in both modes.

**The violation: approved keys return although a live replica supplies the tables.** A copy that can read the block
misses only the approval, rejoins by log entries, and fetches the new table over a slow link. The primary is killed, and
that copy succeeds it, although the other replica is complete. It refuses every request for the isolation timeout, and then
serves the approved keys. `docs/recovery.md` allows that only "if no copy supplies them", but `isBehindApproval` tests the
time alone. The scenario failed in 4 of 4 runs, with seed 1 too. On three nodes, the keys became absent a second time when
the table arrived, and kept their values if a checkpoint came first. The values are the last acknowledged ones. The partition
must have had no write between the copy's failure and the approval, or the copy fetches a checkpoint before it rejoins.

The new scenarios can fail (seed 1):

| Store | Result |
| --- | --- |
| e420841, both modes | The three salvage scenarios end with `DAMAGED`. `stale_copy_of_lost_block` and `missed_approval` find no export. `missed_approval_with_table` passes |
| A salvage does not require the table's position | `stale_copy_of_lost_block` finds 85 violations |
| A salvage accepts a table without a position | `upgrade_with_lost_block` finds 194 violations |
| A copy holds back after a missed approval | `missed_approval_with_table` passes, so it does not cover that guard |

Three further runs, all with seed 1, did not pass while the scenarios were written:

- `stale_copy_of_lost_block`, manual mode: the test was wrong. It ran `recover` 55 ms after killing the nodes, before the
  leader had noticed, so nothing was dead yet. It now waits until `status` shows them down.
- `missed_approval_of_replaced_copy`, both modes: it required the documented deletion of a replaced copy that returns after
  an approval. The copy returned after 1.1 s, while the leader's last report of the block was valid for one lease. It
  followed as a learner and went to quarantine, which destroys nothing. The scenario keeps its timing and now also accepts
  a complete quarantine, which is weaker than the document. `late_return_of_replaced_copy` requires the deletion after two leases.

Two more facts that `docs/recovery.md` omits:

- A table that e420841 wrote has no position. A copy with all of its writes goes to quarantine instead of salvaging it.
- A copy that waits for an approval's tables refuses every key, not only the approved ones. As the lone reader it has no
  timeout, which is an exception to P4's "one live, proven replica serves reads".

Review of the replaced `TestPendingInstallDoesNotUndoAnApproval` (original in commit 810ddef), with `-seeds 20`:

| Change to the product | The replacement |
| --- | --- |
| The store of 810ddef | Fails: the key is readable |
| No refusal; or only by a lone reader, only by a primary, or only of writes | Fails in each case |
| `advanceCheckpoints` flushes behind an approval | **Passes**, as does the rest of `internal/testing/incident`. The copy has no unflushed write, so its checkpoint request does nothing. With `s.writeKeys(1)` after the approval in `missApproval`, it passes on 0ddda6e and fails on this change |

It is as strict for reads, and weaker for the original's variant "after a flush as the primary".

**After the fix.** aa51f0a counts that timeout from when a copy last offered the tables, and its test has the unflushed write
and a mutation. The product's author, who did not write them, checked the two corrected scenarios: the first only waits for its
precondition, and the strict form of the second remains as `late_return_of_replaced_copy`. `docs/recovery.md` now states the
lease and the refusal. The same 38 scenarios, unchanged, were run again by the product's author on aa51f0a, with seed
2145860299 and e420841 as the previous binary, beside a simulation run: 76 clusters, 3,784,462 operations, 177 approvals and
no violation.

## Sixth check

37 scenarios and 6 rules of the checker were added for incidents 37 to 56 and for exactly-once writes. They were written from
the issue, the documents and the commands' help. Scenarios now run in parallel, and `-binary` checks another build.

Each new rule has a doctored record. The scenarios were also run on stores that have the fault, in auto mode:

| Store | Scenario | Result |
| --- | --- | --- |
| 96aa0f9 | `unknown_write_of_isolated_node`, `buffered_write_of_paused_node`, `single_node_faults` | `unknown_write_applied_late`, `buffered_write_applied`, and `UNKNOWN` after each of the four faults |
| | `log_mistakes`, `segment_mistakes`, `all_mount_points_empty`, `refused_transaction`, `approval_outlives_its_copies` | Lost writes or wrong answers |
| | `identity_mistakes`, `raft_log_mistakes`, `image_with_memory`, `empty_mount_points`, `reordered_cluster_file`, `former_copy_of_unread_block` | Service does not return without an approval |
| | `cloned_directory`, `recommission` | The clone is not refused; every node can be decommissioned |
| | `table_mistakes`, `table_directory_mistakes`, `raft_state_mistakes`, `unrelated_files` | Pass |
| With the page cache model, before the fixes | `cached_bad_sectors`, `sync_without_space`, `unreadable_tables`, `exhausted_descriptors`, `failed_log_syncs` | Fail |
| A retry ignores the stored receipt | `writes_are_logged_once` | `write_logged_twice`, `receipt_differs_from_log` |
| The leader ignores the former lease, or uses its file's | `lease_changes`, `edited_cluster_file` | Stale reads |
| A failed read is not repeated on the device | `bad_sectors_in_one_folio` | Service does not return |
| The device is never read, and the cache is never evicted | `failed_table_syncs` | `DAMAGED`. Its first two versions passed: the failures hit flushes, and then different tables |

`failed_log_syncs` depends on timing: it failed on one of three stores without their reads of the device.

Defects that the check found in changes that had passed their own tests:

| Defect | Scenario |
| --- | --- |
| A primary that was cut off from the nodes, but not from the members, was replaced after 3.1 s. The partition then reopened with it in the write set, and stalled again. 14 writes through other nodes ended `UNKNOWN`, and 21 after a fix of the first half | `partial_cuts_of_one_node` |
| The approval of a block was a log entry, so an approved loss of decrees undid it, and 201 keys returned | `approval_outlives_its_copies` |
| A copy that had missed that entry did not rejoin within 60 s on a slow link | `missed_approval_with_slow_link` |

Runs that did not pass for other reasons:

- `writes_are_logged_once` counted the void entries of the quarantine, which `inspect --export` also prints. It now reads `source`.
- `approval_outlives_its_copies` waited for the copy on the slow link to rejoin. `missed_approval_with_slow_link` requires that.
- For five minutes other tests used all of the machine's memory, and commands took up to 2 minutes. Nine runs timed out, and no
  record had a violation.
- `rolling_upgrade`, once: the test was wrong. It read `status` 13 ms before the previous node had registered, after a drain that
  shares no partition with that node. It now waits until `status` names exactly the draining node.

Two passes of all 75 scenarios ran with 96aa0f9 as the previous binary, six clusters at once on a shared 32-core machine:

| Commit, seed | Size | Result |
| --- | --- | --- |
| f687041, 3590434961 | 150 clusters, 7,493,004 operations, 167 approvals, 502 s | No violation in any record. `rolling_upgrade` failed in both modes on timeouts of its 1 s clients, while other tests had slowed the median write from 5 ms to about 170 ms |
| 6461b10, 3788252402 | 150 clusters, 7,574,352 operations, 203 approvals, 489 s | 148 passed. The other two found the defects below |

| Defect at 6461b10 | Scenario |
| --- | --- |
| Two members were killed, and their `raft/log` was replaced by the version with which their last run had started. Neither noticed. The third member, which had missed a drop, became the leader, and the dropped replica served stale values | `raft_log_mistakes` |
| A node that `meta rebuild --gone` had named registered again, and then exited as "decommissioned while it was unreachable" | `metadata_loss_with_gone_node` |

Both were fixed: a member now records its log's end before it acknowledges a run's first entry, and a run that registered
after a record is not expelled by it. All 150 clusters then passed on 3748635 (seed 2783912124), and again after the last
change to the store, on 744f862 (seed 3816512601).

## Seventh check

35 scenarios were added for cluster version 3 and incidents 59 to 77, from the documents and the commands' help. They were also
run on stores that have the fault, in auto mode with seed 1:

| Store | Scenario | Result |
| --- | --- | --- |
| 877d2b1 | `lost_catalogs`, `gone_nodes_with_later_history`, `asymmetric_cuts` | 211, 309 and 2 violations |
| | `wiped_backup_during_merges`, `outage_without_quorum` | The copy does not finish; no report |
| | `unreachable_rebuild_target` | **Passes**: that run does not show incident 70 |
| Every log reaches its mark | `restarts_of_lying_survivor`, `random_power_cuts_with_lying_disk` | 17 and 20 violations |
| The mark of a later run counts | `restarts_of_lying_survivor` | **Passes**, so it does not cover that guard |
| A holder of another generation, or without a mark, counts | `wiped_mark_holder`, `restored_mark_holder` | Over 30 violations each |
| A mark does not contradict a verified tail | `lone_image_with_memory` | 20 violations |
| A merge step drops the newer runs | `long_outage_during_merges`, `power_cuts_during_merges` | Over 1,600 violations each |
| Every merge drops tombstones | `long_outage_during_merges` | 1,318 violations |
| A lease never expires | `faults_near_lease_expiry`, `leader_in_minority` | Stale reads in both |
| No isolation timeout | `quorum_loss` | `served_without_proof` |

Two passes ran while the store still changed, seven clusters at once, with 877d2b1 as the previous binary. The 32-core machine had
load averages of 100 to 230. No record had a violation.

| Commit, seed | Size | Failed clusters |
| --- | --- | --- |
| 9101e34, 3859066691 | 154 clusters, 8,906,879 operations, 119 approvals | 5, in the three outdated scenarios below |
| f6c268f, 2139294235 | 216 clusters, 13,623,360 operations, 159 approvals | 1, `salvage_interrupted` |

**A pruned seal could prevent a salvage** ([since fixed](one-salvage.md)). The former copy had every write of the damaged table, through decree 1,611, but its
log recorded the committed point 664: that point is saved with later entries or every 5 s. The interruptions added more than three
seals, so the copy was clipped to 664 and could not salvage. The keys stayed `DAMAGED`. A scenario with eight recoveries reproduced
it on f6c268f and on 877d2b1. [Bounded state](bounded-state.md) chose that clipping, but its costs omit the salvage, and so did
`docs/recovery.md`. No answer is wrong, and `return_after_pruned_seal` requires every value in the quarantine export.
`salvage_interrupted` is unchanged, and can fail again. Neither of the two fixes was built:

- Keep the seal that ended an absent copy's ballot. A record does not store that ballot, and the tests of incidents 58 and 65 rely on such a copy.
- Salvage from the entries in quarantine too.

Three scenarios were outdated by documented behaviour:

| Scenario | Cause | Replacement |
| --- | --- | --- |
| `destroyed_write_set` | `meta rebuild` refuses empty data directories | It requires that refusal, and then passes `--gone` |
| `late_return_of_replaced_copy` | A returning copy displaces its replacement, so it goes to quarantine and is not deleted | A copy that rejoins needs a complete quarantine, and is read as the lone reader. With `late_return_with_full_disk` it cannot rejoin |
| `missed_approval_with_slow_link` | At 10 kB/s the node is impaired, and does not rejoin | It accepts that alarm. `missed_approval_before_finalize` is the original, under cluster version 2. A first replacement, with a lease of 1.5 s, passed in one mode and failed in the other |

New scenarios failed in four runs because they were wrong:

- `restored_mark_holder` read `mark_proofs` before the survivor had registered.
- `upgrade_with_faults` did not lower `replace_lone_after`, which an upgraded cluster keeps at 1 min.
- A scenario that was then removed expected, twice, that a decommissioned node deletes its former copy. That copy leaves the record,
  and its files stay on the disk, also after `recommission`.

In one run with the 10 kB/s link, the healthy primary was also impaired for 4 s, as unreachable for the slow node.

**The last passes** ran eleven clusters at once. No record had a violation.

| Commit, seed | Size | Result |
| --- | --- | --- |
| 5c1564c, 1577916371, `-short` | 40 clusters, 1,865,977 operations, 6 approvals | All pass. In a first attempt 22 did not start, because `local up` refused `--set mark_holders=3`, which was then the default |
| ac0a336, 2565586210 | 224 clusters, 12,861,163 operations, 184 approvals, 629 s | All pass |
| e342c32, 1740052782 | 169 clusters, 9,866,108 operations, 196 approvals | 2 fail. The pass was stopped to free the machine, before most of the new scenarios |

The pass on ac0a336 had 11,887,218 successes, 846,107 refusals, 1,825 `UNKNOWN` and 126,013 operations without a reply. No pass covers
the later fix of a stale read, 7fcbc28, and no pass had found that defect. The two failures on e342c32 are open:

- `salvage_interrupted`, manual mode: the pruned seal again. The copy was clipped from decree 1,573 to 1,454. That makes 2 of its 8 runs.
- `long_outage_during_merges`, manual mode: the third copy did not finish in 60 s, under 0.3 MB/s of overwrites and a load average of
  about 380. The partition was writable, and had the alarm "a copy is slower than the writes that replace its tables". Presumably the
  rate controller took the machine's latency for its own; its rate was not recorded. The scenario's other 8 runs passed.

## Eighth check

36 scenarios and 19 rules were added for conditions, expiry, the archive, key lookups and replays, by a tester who had written none of
those. Each rule has a doctored record. The scenarios were also run on stores that have the fault, in auto mode with seed 1:

| Store | Scenario | Result |
| --- | --- | --- |
| One `IFEQ` in 16 ignores the value | `conditions_with_failovers` | 59 violations |
| A retry lacks the previous value; a failed condition awaits no commit | The same | 2 and 20 violations |
| A merge drops an expired record without a tombstone | The same, and `replay_after_merges` | 43 violations; the replay overwrites expired keys |
| Reads use the wall clock | Five `expiry_` scenarios | 28 to 165 violations each |
| `meta rebuild`, or `restore`, drops the cluster time | `expiry_after_metadata_loss`, `expiry_after_restore` | 47 and 89 keys return |
| The time is the upper median | `expiry_with_one_wrong_clock` | 267 violations |
| A sync waits for nothing | `restore_after_crashes`, `restore_after_store_outages` | 233 violations; the restore fails |
| Garbage collection deletes needed tables | `restore_after_garbage_collection` | `archive verify` fails |
| `--time` is 200 ms late | `restore_to_times` | 110 violations |
| Seals do not clip the archive | `restore_of_abandoned_history` | **Passes**, so `restore_of_abandoned_end` was added. There the restore does not finish |
| A lookup is off by one decree, and a replay ignores deletes | `replay_from_log` | `lost_receipt_called_safe`, and deleted keys return |

`damaged_entry`, `deletes_on_full_cluster`, `slots_follow_failures` and `revocation` were run on no such store.

The check found three defects that the tester fixed:

- **`meta rebuild` made lost keys look safe** (`lookup_after_metadata_loss`). It loses the histories, and with them the approved reports.
  `diagnose --keys` then called every lost receipt safe, `quarantine replay` found nothing and succeeded, and `quarantine purge` deleted
  the last copies of 125 committed writes. The record still has its approved seals, its last lost decree and its accepted blocks, so
  those now bound the missing reports. A synthetic approval in the rebuilt history would have been simpler, but every reader of approvals would
  have had to tell it from a real one. The exact range is not recovered, so those writes can be exported and not replayed.
- **The repair of an archive could adopt a corrupt table** (`restore_after_repair`, 2 of 3 runs). `archive verify` reads a table through its
  checkpoint, so it skipped one whose checkpoint was damaged too. The next sync found it listed, and named it in the new checkpoint. A
  server now reuses only the tables of the newest complete checkpoint, and its own unfinished upload. A failover therefore repeats such an upload.
  Deleting unnamed tables in `verify` was rejected: it would break each upload in progress.
- **A seal pruned the seal that its own decision needed** (`random_destruction_with_replacement`, once). A stale copy had the only intact
  version of 20 entries, and the record's oldest seal showed them to be valid. The approval's seal pruned that one, the copy went to quarantine,
  and the partition stalled until a second approval lost those entries too. A script showed the same for a proven recovery. From cluster
  version 3 on, a decision with damaged entries keeps every seal until its record opens.

One violation is **open**. In one run of `random_destruction_with_replacement`, an acknowledged write that was approved as a damaged entry
was read afterwards (`discarded_write_served`). A later damaged entry of the same report was lost. That fits the case that
[loss reports](loss-reports.md) leaves: a table with the write is installed after the approval. The run's evidence does not show the install.
`docs/recovery.md` had promised the previous value, and now states the exception. The rule is unchanged, so the scenario can fail again.

New scenarios failed because they were wrong:

| Runs | Cause |
| --- | --- |
| 12 | The reply 0 to `PERSIST` was taken for an absent key |
| `damaged_entry`, once | It expected one decree. Damage covers a group commit, as documented, so the write is now alone in its own |
| `restore_after_repair`, 4 times | The store's URL had an unescaped `#` of a repeated test's directory |
| `lookup_during_destruction`, once | The scrub now covers quarantined tables, and advised a purge for a lost block. The scenario now follows that advice, on corrupted nodes only. Only that node's log had been corrupted; presumably it fell back to a manifest whose table was deleted |

A pass of the earlier scenarios on 4e05417, with seed 3788479246, ran 234 clusters, 13,490,148 operations and 171 approvals at load
averages of 200 to 400. No record had a violation. Three clusters failed:

- `rolling_upgrade`, manual mode: four pipelined writes of one key took about 300 ms each, and their client timed out after 1 s.
- `slow_link`, both modes: the node was not named as impaired. In the auto run its link added about 150 ms, while the median write through the
  other nodes took 160 to 370 ms. The detector requires four times the cluster's noise.

Both scenarios passed in both modes on the same binary with their directories on tmpfs, which avoids the machine's overloaded disk.

**The last pass** ran on 84f3d59, with seed 1472363880, twelve clusters at once and 877d2b1 as the previous binary, at load averages of 200 to 300.
In 922 s it ran 306 clusters and recorded 18,702,551 operations, with 440 approvals, 160,207 attempted swaps, 18,140 expiring keys and 541,049
looked-up lines. It found no lost write and no wrong answer. Four clusters failed, and all four are open:

| Scenario | Failure | Cause |
| --- | --- | --- |
| `wiped_backup_during_merges`, auto mode | The third copy of 12 MiB fetched 145 MB in 60 s and did not join, at a rate of 3 MB/s under 1.1 MB/s of writes. The partition was writable, and had its alarm | With 30 ms of injected disk latency it fails in 2 of 2 runs, also on c59347f. Presumably each fetch outlasts the 0.5 s between flushes of the 512 KiB memory table, and the primary keeps no entries for the copy |
| `asymmetric_cuts`, auto mode | Four writes through other nodes ended `UNKNOWN`, which violates the rule for one faulty node | The median write took 0.5 to 0.8 s. The detector's timeout grows with eight times the noise and has no bound, so it took 4.4 s, beyond the requests' 4 s |
| `slow_link`, both modes | The node was not named as impaired | The median write took 0.2 to 0.9 s for most of the fault, as above |

The last three ran in the same minute. `slow_link` passed in both modes two minutes later, on this binary and on that of c59347f.
