# What cluster version 4 stores

**Problem.** Slots, collections, transactions, a split and marks each change a stored format. Decided one by one, they would need several migrations.
These choices are argued, not measured. Each part is built with the feature that needs it.

## Key hash and ranges

The definition names the key hash: `crc32` (the zero value, and that of every existing cluster) or `slot`. An archive stores it, and a restore adopts it.

With `slot`, a key's tag is its Redis hash tag, or the whole key. Its **point** has 32 bits: the tag's Redis slot in the upper 14, and the upper 18 bits of the tag's 64-bit
XXH3 below. Of `P` partitions, range `floor(point * P / 2^32)` holds the key. Ranges are even for any `P`, and doubling `P` cuts range `i` exactly into `2i` and `2i + 1`.
Before any split, a range's index is its partition's identifier. At a split the lower half keeps the identifier and the upper half adds the old `P`, so receipts keep their meaning.

A slot can span several ranges, and a range can end inside a slot. Placement therefore gives runs of adjacent ranges one primary. Each boundary misroutes a quarter of a slot on average.

Rejected: whole slots for each partition, which is uneven by a factor of two at 10,000 partitions and impossible above 16,384.

## Table keys

A collection's header is under the user's key, with the expiry. An element's key is the user's key, 8 reserved bytes, the incarnation and the element's name. The first plan was
a prefix `m` beside `k`, which [no stored key range can express](collections-and-transactions.md#where-elements-are-stored).

The incarnation is the decree that created the collection, so a delete writes one record, and merges drop the elements. A range of table keys maps to a range of users' keys, which a loss report needs.

Rejected: the point as a prefix. A split would be a cut of the key range, but a lost block would become a range of hashes that no operator can look up, and adjacent keys would share no prefix.
A block's digest covers its partition, so the upper half rewrites its tables in any case. A split instead filters by point, in scans and in merges.

## Entries with several operations

One new entry kind holds a transaction or a collection command: the resulting puts and deletes of table keys, which backups apply without reading, the commands, which a replay and the feed need,
and the replies, which answer retries. It has one decree, one write identifier and one digest. Plain sets and deletes keep their kinds.

## A mark

A mark names its grant and the last synced record, which is a lower bound of an honest log. It adds the last decree of each partition with an unreleased record, and with an archive
the keys of a primary's writes. [Those end a loss range](exact-loss-by-marks.md).
