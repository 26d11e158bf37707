# A read-only run ended a proof by remote mark (row 2602)

**Found by** an independent test of the core, on 3dd9de4. In both cases a lone survivor needed an approval, although its log reached a mark.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The survivor had had a read-only run | That run cannot see the end of the log, and its successor reported the end only for its own predecessor | A marked run names the last read-only run that follows it. The next registration gives it its end |
| The holder had had one | Its answer, that it knew no mark, counted for the rest of the leadership | Such an answer counts only while the run that gave it is registered |

**Tests.** `TestReadOnlyRunsKeepTheProofByAMark`, `TestHolderIsAskedAgainAfterAReadOnlyRun`, and `TestLogThatIsShortAfterAReadOnlyRunMissesItsMark` for the alarm that the first bug also suppressed.

**Cost.** One field of a marked run, from cluster version 5 on.
