# Where the protocol departs from the starting design

The promises and invariants are unchanged. These details differ, each for a counterexample or a cost.

## Members that fail together must all stay witnesses

Leases expire up to one heartbeat interval (300 ms) apart. Dropping a backup at its expiry would therefore record
"{A, B} without C" while A and B are already dead, and C, which holds everything, would stop being a witness. A
recovery from {A, C} would then need an approval for no reason.

Options: drop only at the primary's request (proves the primary alive, but not the other backup, and a killed process
resets its connections a few milliseconds before its neighbour dies); or have the leader hear from every remaining
member 25 ms after the failure. The second covers both triggers with one rule, and costs one round trip.

## Raising the decree limit does not change the epoch

A loaded partition raises its limit about every 30 s. With an epoch change, the token for a lost table block on a
serving partition would expire before an operator had read the report. The limit is a compare-and-swap within the
epoch instead. A token covers the decree range itself, so a changed limit still invalidates it.

## Ballots change only at a seal

Dropping or adding a backup keeps the ballot, so prepares in flight stay valid. One run holds each ballot, so logs
need no conflict resolution: only a seal ever truncates one.

## A restart releases a lease only on the same disk

"Restarted" proves that the old process is gone only if the new run continues its disk. A replacement machine with
the same name starts a new generation while the old one may still be serving behind a partition, so its lease is waited out.

## A log that lost unknown records is no witness

The design counts losing a tail frame and its identifiers as the one lying disk. The same double loss in the middle
of the log is detectable, but does not tell which partitions lost their last entries. Counting it as a lie would
spend the fault budget silently, so those replicas only donate.

## Revisions carry a random stamp

After a restore, a new leader reuses terms and indexes, so "the log contains (term, index)" can hold for another entry.
Each leadership stamps its entries. A new leader also waits 300 ms, or until it has heard from every node, before it
decides anything: otherwise the stale survivor of incident 27 can be sealed before the node that knows better reports.

## A replica switches manifests only when it has the tables

Considered: install at once and let backups fetch later. It saves the offer round, but the primary then drops the log
while it holds the only copy of a new table, and one bad sector loses writes. The offer round stays. A learner can still
meet an install entry whose tables it never fetched, so the switch is a separate local step for every role. For the
same reason a backup reports an offer that it could only fetch with a lost block, and the primary builds it again.

## Writes in flight at a handoff are retried, not unknown

A fenced primary holds its pending writes until it sees the seal. Those beyond it are void for good, so they are
answered as not applied and the client retries them. The leader waits for a live primary's evidence, which seals at its
committed point, so a planned handoff fails no write.

## A rebuilt record needs every copy

A replica stores a record asynchronously, so the newest stored one can miss a drop, and a wiped copy may have held any
later one. A rebuilt record is therefore sealed at the longest of all its copies, and only when each of them holds some
record of the partition. "Two witnesses of the newest record" was the first draft, and is wrong: A and B fail together,
C and a new D take writes and are wiped, and A and B vouch for each other.

## A log without any space still answers a fence

With all three disks full of large values, the log's reserve was gone, no promise could be stored, no evidence came, and
the partition was dead although every copy was intact. Refusing entries early enough would need a queue in front of
preallocation on the hot path. Instead evidence describes only durable entries, and a node whose group commit has
found no space answers at once. Its promise holds for that run; a later run has no role until a new epoch grants one.

## Completion is reported after the tail is verified on disk

Reporting at once saved two syncs in each recovery from a power cut. But a process crash in that window left a member
of the new write set unverified, and a partition that then lost its other member needed an approval for no reason.
