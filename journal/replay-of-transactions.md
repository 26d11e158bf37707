# Replaying lost transactions

## Problem

A replay sent the newest lost write of each key if the key had not changed since. For a parcel that drops events: once the parcel is scanned again, its list has changed. Sending
each lost command again instead repeats it on a second run, or after the application's own resend, and puts an old status over a new one.

Invariant: each lost transaction is applied at most once, in one entry with the record that says so, and overwrites no later write; or nothing of it is applied, and it is listed.

## Options

| Option | Result |
| --- | --- |
| The original commands under their idempotency ID, or one made of the receipt | Not built. The record expires after 24 hours, a quarantine does not. It overwrites a newer status |
| The same from the tool, with `WATCH` and reads | Not built. A client cannot tell which field has changed, or whether the replay itself changed it. It would retry without end on a busy counter |
| The primary decides, from the decrees of the keys and elements and from permanent records of earlier replays | Chosen. One request for each transaction, and no race with the load |
| From a checkpoint: write the whole collection if its key is unchanged | Not built. It lists every parcel that was scanned again, and loses the idempotency IDs |
| From a checkpoint: group the records by decree, and send each group as a transaction | Chosen. Each event keeps its idempotency ID. Increments cannot be recovered: the checkpoint has the sum, and the first later increment overwrites the base |

The records cost two small table keys for each key of a replayed transaction, and one for the key itself. They are never removed.

Three nodes, 4,000 operations a second, 10 s lost, every hot parcel scanned again, and the replay under the same load (one run each, on a busy machine):

| Source | Applied or merged | Listed | Check |
| --- | --- | --- | --- |
| Log entries | 21,488 | 0 | No lost write, no violation |
| Mostly checkpoints (1 MiB memory table) | 6,840 | 14,503, all for a counter that had changed | No violation; exactly the listed writes are missing |

That workload is the worst case for a checkpoint, because each parcel's hash counts its scans. Recovering those increments needs the counter's value at the approval. The first increment after an approval could store
it, at the cost of one more record for each counter, but a resend would then be counted twice unless the checkpoint also had each increment's amount. It was not built.

## Wrong guesses

- A resend that was found under its ID was recorded as replayed, even for a copy from a checkpoint. That copy may hold the sum of several increments. The first run listed the parcel, and the second applied an
  earlier event without its increment. A resend now settles a copy only if the copy could have been applied, and a withheld transaction records nothing.
- The copies of one parcel were first tried, and then sent one by one. Under load the checker found 86 parcels with half a transaction: an early event has no status or count of its own in a
  checkpoint, so readers saw it without them, and a scan between two copies left it so for good. The copies of a parcel now share one entry.
- The application's resend of the first of two lost scans looked like a later write, so the second scan lost its status. The resend now counts as the replay of its decree.
- "Written by the replay of an earlier decree" is not enough to overwrite a field: that replay may have added an increment to a later write. The record names such fields.
- Comparing a lost `SET` with a key that had become a list answered `WRONGTYPE`, which would have ended the replay of the partition.
- A command that changed nothing had no entry. After a loss it may change nothing only because the earlier write is missing: `DEL a b`, `HDEL`, `SREM`, `ZREM`, `SADD` and `ZADD` were acknowledged, and the replay
  then applied the lost write over them. They are now stored once the partition has had an approval. Storing them always would cost an entry for each, and differ from Valkey's `WATCH`.
- A collection that a lost write had created was merged into any later one, even if the key was deleted in between. The new header had replaced the delete, so it now keeps that decree.
- An expiry changes no decree. A counter whose expiry only a lost write had extended counted as unchanged, and restarted at 1. The replay now compares its reply with the lost one.
- 970: a `PERSIST` found no expiry because the `EXPIRE` was lost, and the replay then expired the key. It is now stored after an approval. The plain one has no write ID, so a retry also answers 0.
- 971: a lost `SET XX`, `LMOVE` or `EXPIRE` in a transaction whose input had expired was `applied` without an effect. Their replies are now compared too.
- 972: the replies of a counter's last write, an `EXPIRE`, lacked the sum, so its copy counted as an assignment and its lost increments were not listed.
- 973: a dry run applies nothing, so the comparison of replies listed the second increment of a new counter. It now compares only the first transaction of a group of keys.
- The copies of a lone counter were still sent one by one. Its early copies have only an idempotency ID, so an increment before the last copy left those IDs without the sum, and their resends had no effect
  (3 of 400 counters under load). They now share one entry too, which limits a counter to the IDs that fit one request.
- A checkpoint whose disk returned after the replay of a shorter log was added to that replay, although its lost writes had deleted the collection in between. Such a copy is now listed.
- "The key has changed" was taken as proof that a later write had superseded a lost `SET` or `DEL`. A model of 600 random parcels found three counterexamples, all with exit code 0: the change was the resend of an
  earlier lost `SET`; a lost `SREM` of the last member, which a checkpoint stores as a delete, met a later `SADD`; and a resend had restored a field of a hash that lost writes had emptied and created again.
  Such a write is now `undecidable` if the key holds a kept collection, or was last written for an earlier lost transaction. Applying it after a resend (argued) would need proof that no other write preceded the resend.
- [1020](bugs/row-1020-resend-counts-as-a-later-write.md): a checkpoint does not show which overwritten keys a transaction had, so a record under the key of its ID does not identify its resend.

## The checker

A parcel gets 32 scans, and its key index then moves on, so a read of a whole parcel stays small under Zipf keys. Each reply of `RPUSH` is the event's index, so the order needs no search. A duplicate has the receipt
of an earlier attempt and a later call, so it must not bound the time of a loss.
