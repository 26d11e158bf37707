# Export and import

**Problem.** Data could enter a cluster only key by key, and leave it only through `SCAN`, without a consistent point. The goal for an import was ten times the write path's rate, and half of the disk's.
**It is missed:** an import is at most 1.8 times as fast as plain writes.

## How an import writes

| Option | Verdict |
| --- | --- |
| The primary builds tables from sorted runs, and an install entry adds them | Not built. An install has so far never changed the content. The archive, the marks' keys, the quarantine, a salvage from older data and the feed all rely on that, so each would need a new case and a new proof |
| A new entry kind with prebuilt blocks | Not built. It is still written to the log, and every reader of entries would need to decode blocks. It saves only the primary's time for each key |
| **Large transactions with one command for each key** | Chosen. No recovery code changes, and the limits of credentials and the replay see the keys |

Method: `bench/import.sh 2000000 256` on an idle machine with 32 cores and one disk; three nodes, TLS, 48 partitions. Each figure is the median (range) of three runs, which alternated.

| Thousands of keys a second | 68c06929 | With the line parser and small batches |
| --- | --- | --- |
| Import of JSON Lines | 340 (230-348) | 440 (395-443) |
| Import of an export | 426 (409-446) | 454 (394-462) |
| Export | 1,818 (1,575-1,980) | 1,942 (1,923-2,000) |
| Plain writes, 250 offered for 3 s | 248 | 249 |

The wrong guess was the baseline: the 77,000 `SET`s a second of the command benchmark go through one node. The Go client reaches at least 249,000, and its limit was not found.

**Roofline.** The disk writes 2.5 GB/s. An import makes it write 1.3 to 1.5 GB/s, for 127 MB/s of keys and values, so each byte is written 11.5 times. That is three copies, each with two log frames that have the key three times, a table, and the first
allocation of the log. The disk therefore ends this design near 780,000 keys a second. Tables alone would allow 3 million, which is about the goal. On tmpfs and a busy machine the rate was the same, 427,000, with the three event loops busy for 70% of the time:
44% of that evaluates the commands, and most of the rest copies and encrypts. So a faster evaluation would gain under 1.7 times. Only the first option can reach the goal.

Allocating a transaction's keys together, and indexing their names without copies, later cut an import of a million keys from 3.97 s (3.90-4.05) to 3.58 s (3.47-3.79), on five cores and tmpfs.

`encoding/json` took 7.1 µs for a line with 256 B, and each line is parsed twice. A scanner for the common line takes 0.37 µs, and is fuzzed against it.

## Live traffic

The node charges each request to the budget of background work, and takes no latency sample from it. That alone was not enough: one batch of 512 KiB stops the event loop for milliseconds, whatever the rate. A node with live writes now asks for 32 KiB.

| `bench/import.sh 300000 256 5000` | 512 KiB | 32 KiB |
| --- | --- | --- |
| Write p99 before the import, ms | 7.1 (6.5-7.3) | 6.0 (5.9-6.7) |
| Write p99 of 10 s that include the import | 15.9 (14.1-18.7) | 10.8 (10.1-12.0) |
| Read p99, from 1.3 | 5.0 (4.6-5.7) | 2.1 (2.0-2.3) |
| Thousands of keys imported a second | 38 (35-39) | 53 (49-59) |

The p99 still rises 1.8 times, where the budget is 1.5. The controller accepts about one slot in three above the budget, and flushes are not paced.

## Resuming

A progress file at the client cannot be exact: after a crash between a batch and its note, the repeated batch would bring back a key that a client has deleted. An idempotency ID for each batch expires after a day, and needs the same batches in each run.
So each partition stores the number of its last record in the batch's own entry, and the client keeps nothing. The price is that a resumed import reads its whole input again.

The first version let a repetition fill an approved loss, because the progress record goes back with the log. An independent test showed two wrong results: a key that a client had deleted after the approval returned, and a repetition before the replay
made the clients' lost writes count as overwritten. A partition cannot tell a new import from one whose record is lost. It now refuses every import after an approval, until the operator chooses what happens to deleted keys.
The same test found that a lost entry or block can spare the progress record, so that a repetition reported absent keys as imported. The record's name now includes those losses.

An import never replaces a key. With a replacement, no rule could keep both "the file wins" and "a later write of a client wins" across a resumption without a start position for each partition.

## Large collections

Merges drop elements that have no header, so elements cannot be staged first. The header is written with the first part, and carries a tag until the last. Reads fail meanwhile, as for a collection with a lost block.

## Snapshots

Pages of the live state would need no server state, but a collection could change between two of them, and no position would describe the file. A snapshot pins the checkpoint and copies the log's slice. A failover repeats one partition.
