# The time by which keys expire

## Problem

A key that has read as expired must never return, also on a lone reader, which can log nothing for its partition. One wall clock
that jumps ahead must delete nothing. After a power outage of hours, no monotonic clock knows how long it was.

## Who decides

These options were compared on paper. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| The primary's wall clock | A successor with a slower clock revives the key. One jump deletes a node's partitions |
| A log entry for each expiry, or for the partition's time | A lone reader cannot commit one, and an approved loss can remove it |
| The metadata service commits the time every second | Each commit changes the revision, which every node logs: 400 idle nodes would sync forever, in clusters without any expiry too. `PX 100` would last up to a second |
| **The metadata service commits the time when a node needs it** | Chosen |

A node has two times. The *committed* time decides that a key is absent. Its *estimate* is the leader's time from the last renewal,
counted from the heartbeat's send time with 2% of drift, so it is an upper bound. A key whose expiry lies between the two makes its
request wait for a commit. Serving it as present would be safe too, but the committed time may be hours old.

A request waits only for expiries before its first estimate. Otherwise a `SCAN` over keys that keep expiring would never end.

The committed time travels with the records, so a new server has at least every time that its predecessors used. A node also logs
it before it uses it, and `meta rebuild` starts from the highest that any disk has. That costs no record of its own: the revision is logged anyway.

## Whose wall clock

| Rule | Fails when |
| --- | --- |
| The leader's | It jumps |
| The leader's monotonic clock from the last commit | The outage does not count, and `EXAT` is wrong by all outages so far |
| The median of the processes | The first machine to boot has a wrong clock and four disks |
| The median of the racks and the leader | The leader shares a machine with one of two racks that are up |
| **The lower median of the racks** | Most racks are wrong |

A clock that is *behind* can delete data too. If the cluster time stayed three hours back after an outage, `EX 3600` would
store an expiry that passes as soon as a third clock corrects the time. So relative expiries are refused until two clocks agree.
Between the two medians of an even count, a running leader keeps its own pace.

## A write in flight

`PERSIST` gets its decree just before the expiry, a read of the committed state finds the key expired, and then the write commits.
Reads therefore wait for their key's uncommitted entry while any write that found an expiring key present is uncommitted.

## Reclaiming space

Sampling finds replaced records, at about 250 lookups for each estimate. Expiry changes the result without any write, so it would have to
repeat forever. The earliest and latest expiry of each file need no I/O, but one key with a TTL of a century hides the rest. Each file
stores eight quantiles of its bytes instead. They give a lower bound, so a merge never runs for nothing.

On three processes with full disks, 49 MB of expired tables stayed. A merge had been offered to a backup without room for it, and no other
could start. The primary now withdraws an offer of which half has expired, and the same run ends with empty table directories.

## Measurements

Simulated, 200 seeds, with 2% of the messages delayed up to a hundredfold: from sending `PX 1000` to the first reply that the key is absent
takes 1,003 ms at least, 1,040 ms in the median, and 1,075 ms at most.
