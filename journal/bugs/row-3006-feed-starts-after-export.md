# Row 3006: the manual's steps for a downstream copy could omit writes

Found by an independent test of the feed and exports under faults.

**Symptom.** With `feed --from now` before an export, the copy lacked 49 to 86 acknowledged keys in three of six rounds, without a `gap`. The nodes were down when the feed started.

**Cause.** `now` is a partition's end when the feed first reaches it, which can follow the export's snapshot. The steps assumed the time of the command's start.

**Fix.** The steps start the feed at `oldest`. Every change then arrives, or is named by a `gap`, and one that ends at or before the export's decree is skipped. No order of the two commands matters.
Resolving `now` by a time was rejected: it would compare the wall clocks of several machines.

**Test.** The code is unchanged. The same six rounds with the new steps lacked no key. `TestFeedSchedules` checks that a feed from `oldest` delivers or names every change.
