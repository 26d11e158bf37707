# Collections and transactions on the server

**Problem.** With only strings, twenty events of a parcel moved 30 times their size, and a counter took 11,456 attempts for 730 increments. Collections must append, update and
be deleted at a fixed cost, while table reads are asynchronous, and while approvals remove blocks and entries without regard to what they hold.
[The design](../docs/design/transactions.md) has the result. Figures without a method are single runs on five cores of a busy machine, with the data on tmpfs.

## Where elements are stored

| Option | Outcome |
| --- | --- |
| A prefix `m` beside `k`, as first planned | Not built. Manifests, gaps, deletions, filters and reports of released clusters store keys without the `k`, so none of them can express an `m` key. Each would need a key class. A merge would also need a lookup for every collection |
| Keys longer than any user's key | Not built: it reserves nothing, but costs 4 KiB for each record in memory |
| The user's key, 8 reserved bytes, the incarnation and the name | Chosen. No range type changes, a header and its elements share a block, and a merge meets the header first. It costs a restriction on keys, and `SCAN` reads up to 512 KiB of each collection |

The reserved bytes have no border, so their first occurrence ends the owner.

**Wrong guess.** A block's range starts directly after the previous block's last key, which may be a header whose elements are lost. The first version added that key to every report, and two incidents and the damage sweep
failed, because they require exact ranges. A flag in `LostBlock` would have changed the digest of stored manifests. Now the manifest records whether it has had elements, and only then is the reported range widened.

## Commands over asynchronous reads

| Option | Outcome |
| --- | --- |
| A callback at each read | Not built: each of 110 commands would be a state machine, and would need key locks |
| The whole transaction on a worker | Not built: the log's index belongs to the event loop, and a hot key would take one round trip for each command |
| A synchronous run, in which an unloaded record reads as absent and voids the run | Chosen. One run finds all independent misses, and there are no locks |

Queries also read the end of the log, and wait for the commit of what they have read. An index of the committed elements would spare them that wait, and double the cost of indexing.

## What an approval leaves

| Option | Outcome |
| --- | --- |
| Delete each collection that has lost a record | Rejected: one lost event would delete acknowledged ones. It must also work in each of the ways in which a copy applies a deletion |
| Compare lengths in range reads | Rejected: `HGET` of a lost field would answer null, and a lost delete cancels a lost insert |
| A checksum of names in the header, checked once after each approval | Chosen. It needs nothing from the deletion code, and covers lost entries too |

**Bug.** The check first read the header a second time. A run that had missed got "absent" for it, and the server stored a verdict against the checksum 0: a complete collection
counted as incomplete, and one without any element would have counted as complete. Seed 178 of `TestTransactionSchedules` found it. The check now takes the checksum that the run has read.
Verdicts and the hints of ranges are the only state that a void run leaves, so neither may depend on a read that can miss.

## Which elements a merge may drop

The first idea was to drop an element if the merge's inputs have a newer delete of its owner. That is wrong: an earlier merge turns an expired header into a delete, although a newer table or a prepared entry may have
extended the expiry. The merge therefore looks a doubtful owner up in the whole checkpoint, and is given the later entries. It also keeps the elements of an expired header that it does not remove itself, since a
cluster that is restored with an earlier time would show that header again.

## Rates

An event of 256 B and a status are four records and two or three lookups, against one record and no lookup for `SET`.

| Change | Before | After |
| --- | --- | --- |
| Together: an operation refers to the value in its command; one index entry for each user's key instead of three maps; no allocation in decoding | 49,000 scans/s, 35% of `SET` | 63,000, 52% |
| With a 32 MiB cache: the fields beside a header come with it, and a run that has missed leaves further lookups to the worker | 30,000-32,000 | 30,000-39,000 |
| A server remembers how far a range was empty | `ZPOPMAX` on 300,000 flushed members timed out, since each pop read every earlier delete | 31,000/s |

On an idle 32-core machine a scan reaches only 40% of the rate of `SET`, and 31% with the small cache ([figures](../docs/performance.md#transactions)), so **the target of 50% is missed**. The event loop is the bottleneck, and its
profile is flat: evaluation takes a third of it, and the rest is mostly replication and networking. With the small cache, the two lookups on a worker add 27 µs. Not tried: one cursor for adjacent keys, which would save about a third of
that, and one worker task for all misses of a batch.

Plain requests, in three alternating runs of `bench/parcels.sh -duration 2s` on the same machine, as the second 2 s of each operation: `SET` 214,000/s (142,000-232,000) before and 215,000 (207,000-217,000) after; `GET` 805,000 (620,000-807,000) and 753,000 (747,000-760,000).
A profile attributes about 25 ns of each request to the search for the reserved bytes.

## An idempotency ID without an agreed time

Its expiry first needed the wall clocks' agreement, like any relative one. In the simulation, that refused such transactions for about 200 ms after a cluster's start. The record now gets no expiry in that case.

## Found by an independent test

- `LRANGE 0 -1` on a flushed list of 40,000 items ended with `TRYAGAIN` after 4 s while eight clients appended. A loaded page served only the same range, and each push moved the range's end. A run now takes
  the overlap from an earlier page, and reads only the rest (`kv/page_overlap.go`). The command then took 0.27 s, as it did without the appends (one run each, on a busy machine). A list of 5,000 items had finished by chance.
- `SRANDMEMBER absent -1` stopped the primary with a panic, and then both successors, which got the retry. A test now runs each command with boundary arguments.
- On full disks, `EXPIRE` of stored collections freed nothing within 100 s, and `DEL` did within 2 s. A file's expiry quantiles lack an expiry that a newer file's header gives its elements, so the sample of
  the tables now keeps those expiries. That alone failed: a merge in steps keeps the elements while a newer run has their header, removes the header in its last step, and leaves a single run, which was never sampled. It now is, if it has elements.
- 32 clients that pipelined `ZPOPMIN key 20` on 60,000 uncached members, with 0.2 ms for each read, took 4.3 and 5.4 s and got over 100 errors, because each pop of a shared entry needed a load of its own. A page now has the size of all
  pops that missed it: 1.9 and 2.1 s without an error (a busy machine). `SPOP key 20` took 8 to 9 s there (920). The guess that it also reads the set from its lowest hash was not the cause.
  Each pop that missed drew another start, so 16 pops of one transaction took 11 loads, and now take 2. And a page grew only if its range was the same, so a pop that others overtook
  during each load was refused after 32. A page now also grows when only its origin has moved.
