# Three regressions of the fixes to a disk's identity

**Found by** an independent test of those fixes. It saw the first, and found the others by reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `log/` denied, a stop took 10 s and stored no marker | [Each commit checks its segment's name](row-155-replaced-active-segment.md), so the stop's record never became durable | The marker names the last durable record at once | `TestNodeWithADeniedLogStopsAtOnceWithItsMarker` |
| A short image was not found short at a new address | [The mark of another address](row-090-copy-ends-role.md) was ignored altogether | It verifies no tail, and remains a lower bound | `TestMarkOfAnotherAddressShowsAShortLogAndVerifiesNone` |
| An older log was not refused after an unregistered [read-only run](row-131-unreadable-log-file.md) | That run's identity named no logged run | It keeps that of the intact log | `TestOlderLogIsRefusedAfterAReadOnlyRun` |

**Cost.** None.
