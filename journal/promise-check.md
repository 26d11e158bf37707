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
| A missed approval | Every read after the approval finds the block's keys absent, also from the returning copy as the lone reader, or as a primary on a slow link. A replaced copy is deleted |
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

Not checked: that a salvaging copy becomes the primary, the export of an item with its own damage, an approval whose tables
are gone, P7, `ok-to-stop`, the rebuild's rate and deadline, TLS, the Go client, `--trust-fsync`, `--restored`, clock jumps,
the memory limits of RESP, a suspended host (42), the units (44), unknown entry kinds and two cluster versions (57), the size
of the metadata (58), `SCAN` cursors above 8,192 partitions, certificates, and the web page.

## Method

Each of 75 scenarios runs in auto and in manual mode, on a fresh cluster of 8 nodes, 4 racks and 24 partitions
(1,200 in `mass_recovery`), with a 6 s isolation timeout and a 512 KiB memory table. Ten connections per node send pipelines of one to five commands on
Zipf-distributed keys, at most about 3,400 operations per second in all. The load is closed-loop; half of the
connections time out after 1 s, so that requests keep arriving at a blocked node. The seed selects the faults, but not
their timing.

Porcupine's search is exponential in the concurrent writes of one key, and a failover blocks dozens on the hottest
key. Those keys therefore use the zone test of Gibbons and Korach. A unit test compares it with Porcupine on 5,000
random histories, and 37 doctored records each have to produce their violation.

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
| `advanceCheckpoints` flushes behind an approval | **Passes**, as does the rest of `internal/incident`. The copy has no unflushed write, so its checkpoint request does nothing. With `s.writeKeys(1)` after the approval in `missApproval`, it passes on 0ddda6e and fails on this change |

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
