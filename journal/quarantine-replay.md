# Replay, purge, and the growth of the quarantine

## "Not deleted since" without tombstones

A replay may apply a write only if its key has not changed since. Table records carry their decrees, but merges drop tombstones, and a small
partition drops them at every flush. A key without a record may then be new, or deleted.

| Option | Verdict |
| --- | --- |
| Refuse such a key after any flush | Safe, and useless: most lost writes create their keys |
| The manifest bounds the decrees of dropped tombstones | Built. Alone, one delete of any key still refuses all new keys |
| Also keep every tombstone for 14 days after an approval | Built. It costs the keys of the deletes, only in those partitions |

After that period, or after a lost block, the replay refuses rather than guesses.

## Which writes

- Only each key's newest. An applied write counts as a change, which makes a repetition safe without any stored state. For the same reason an older
  committed write never stands in for a withheld newer one, and a newer write from a disk that turns up after the replay is refused.
- Writes are ordered by their receipts across all approvals. The first version took the newest approval first, and let an older write win
  when that approval had lost earlier decrees.
- Writes in flight are applied by default. In one run of the runbook's rehearsal, 21 of 69 acknowledged writes were beyond the committed point on
  both disks. An uncommitted entry of an earlier ballot is never applied, since a seal may have made it void, and its client been told so.
- Only a stored delete is applied. The first version also deleted each unchanged key that a checkpoint lacks, and so
  [deleted live keys](bugs/replay-deletes-live-keys.md).

234,845 keys of a partition that had restarted empty took 11.5 s (one run, shared machine), and the recorded history then checked without a loss.

## Growth

Each failover left one file for each partition with a write in flight. Six isolations of one of three nodes, with 120 partitions and 3,000
operations/s, left 405 items on 877d2b1, and leave none now.

One bounded file for all such writes would have kept them, at the price of a rewrite for each failover and a second format. But they are no
evidence: a witness that never stopped knows from memory that they were not acknowledged, whatever a disk has done. The record stores since which
ballot every seal was of that kind. A recovery from disks still keeps what it removes.

## Purge

A replay of the log produces an item again for as long as the log has its truncation record. So a purge first stores the names that the log can
still produce. It began as one request with the 3 s timeout of a task, and failed once on a busy disk; it is now polled.

The scrub does not count the lost blocks of a displaced checkpoint. They have had their own report, and counting them made every scrub after a
salvage fail.
