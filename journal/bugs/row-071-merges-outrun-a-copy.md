# Merges replace the tables in transit (row 71)

**Found by** a recreation of other stores' public bug reports. A copy of 25 MB moved 400 MB in 90 s without finishing.

**Cause.** The copy followed the newest checkpoint, whose tables each merge replaced.

**Fix.** The primary delays merges of a copy's tables (`catch-up.md`). Rows 139 and 140 have two further causes.

The alarm did not hold. It compared the received bytes with the partition's size, which the delayed merges raise as fast, and its test forged the
node's reports. On real processes a copy at two thirds of the write rate had none after 60 s. It now also fires for a copy that lacks more than at its
start, after it has received twice that. The same run then had it.

| Outcome | Test |
| --- | --- |
| The copy finishes | `TestIncident71CopyFinishesUnderOverwrites`, `wiped_backup_during_merges` |
| Otherwise there is an alarm | `TestIncident71DivergingCopyRaisesAnAlarmAlthoughMergesWait`, `TestIncident71CopyThatIsSlowerThanTheWritesRaisesAnAlarm` |

**Cost.** During a copy, a partition may take twice its live data and 1 GiB more.
