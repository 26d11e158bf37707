# Lost writes lay outside the report's time window

**Found by** independent tests of the reports, in three forms.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 92 of 100 lost writes followed `to_time` | It was capped at the approval, while the old write set still served | It is the end of the primary's isolation timeout, also in the future | `TestTimeWindowCoversAWriteSetThatIsOnlyCutOff` |
| 75 of 100 did, after `isolation_timeout` was shortened | The present timeout was added to the last renewal | The leader remembers until when it granted each former timeout | `TestShorterIsolationTimeoutDoesNotEndTheTimeWindowEarlier` |
| In `inspect`, all 50 preceded `from_time` | A span that a seal clipped kept the time of its last void entry | That time counts only as an upper bound | `TestTimeWindowDoesNotStartAtAVoidEntry` |

The second case passed before its fix, presumably because cluster version 3 usually stores the end of the timeout before the former value expires. Without the fix, the test fails in versions 2 and 3.

**The same mistake elsewhere.** The clipping for pruned seals stored a lower bound in the span, which `to_time` then used as an upper bound.

The promise check compares each approved report's times with the record of the lost writes (`write_outside_loss_time`). No scenario had a write set that kept
acknowledging during an approval; `approval_during_isolation` has one.

**Cost.** If the best copy ends at a seal within one of its spans, `from_time` falls back to its previous span or its checkpoint.
