# A jump of the clocks truncates a restore (row 2132)

**Found by** an independent check against public reports of other systems' bugs.

**Symptom.** All clocks were 2 h ahead for 3 s. `restore --time` to a later time exited with 0, and lacked 1,100 of 1,600 keys. After a jump back it included later writes.

**Cause.** Readers took the times of entries for monotonic. These depended on it:

| Reader | Now |
| --- | --- |
| The scan to `--time` stopped at the first later entry | `Index.LocateTime` returns a decree, or the step that makes the time ambiguous |
| The scan started at the newest checkpoint with an earlier time, which could follow the point | It selects by decree |
| The search for an older checkpoint without lost keys went back by time | It goes back by decree |
| `complete_until` was the highest time of any batch or of the head | It is that of the last batch in upload order |
| The gaps were matched by their times | Beside a step, by position |

**Fix.** A fall of the times has two explanations, clocks that were ahead before it or behind after it, and they select different writes. The archive cannot tell them apart, so the
restore refuses, and `--clock-step` supplies the answer. This needs no new field, and holds for the archives of earlier releases.
A cluster that keeps running through a jump [does not write wrong times](row-2133-clock-jump-expires-keys.md) at all, so that case needs no flag.

**Rejected.** Times that never fall: after a jump of a year, they would be wrong for a year. Reading every later entry: that is a day of the whole cluster's writes through the operator's machine.

**Test.** `TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks` draws histories with checkpoints and segments, and compares every restore with the acknowledged writes.

**Cost.** A restore to a time reads up to two more objects of each partition. Clocks that were wrong from a start of the whole cluster, and leave no fall in a partition's times, go unnoticed there.
