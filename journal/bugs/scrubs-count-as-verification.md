# A scrub does not count as a verification

## Problem

Before a former copy is deleted, each of the three members reads its whole copy, even a minute after a scrub. A node of 3.6 TB
whose partitions all have a former copy needed 7.5 hours at 128 MiB/s, and ten days at the floor of 4 MiB/s (calculated).

## Options

The invariant (P6): **each block is read intact from three devices after the former copy became surplus.** A sector can go bad at any time,
so no earlier read establishes that.

| Option | Bytes that such a node reads | Verdict |
| --- | --- | --- |
| **Every member reads, within a deadline** | 3.6 TB | Chosen |
| A recent scrub counts on every member | 0 | Loses a block in `TestFormerCopySuppliesABlockThatWentBadAfterTheScrub` |
| Each partition has one reader, and a scrub counts on the other two | 1.2 TB | Built in b4b5b464, and reverted |
| A fetch counts | 0 on a new copy | Not built. A fetch verifies the bytes in memory, not on the device |

**Wrong guess:** that two of the three reads add only redundancy. Redundancy is the promise. With one reader, a former copy was deleted while a block was
bad on two members, which left one intact copy where there had been two. The reader also followed from the write set, so its uniqueness needed an argument
for every change of that set. `TestEveryMemberRereadsScrubbedTables` fails on that design.

## Rate

The floor is the bytes of the batch over six hours: 167 MB/s for 3.6 TB. A rebuild suspends the floor. So the second read stays, and the time is bounded.
These times are calculated from the rates; no node of that size was verified.
