# Review of the changed tests of cluster version 6

A non-author read each hunk that removes a line from a test, an oracle, a mutation row or `.ci`, between e2314da2 and 726c8ff1, and compared
the names of all tests and rows. A verdict comes from reading, unless it names a run. Tests that are only new were not reviewed.

## Weaker, and repaired

| Change | Repair |
| --- | --- |
| Seven incidents no longer ran before `upgrade finalize`, which was not declared. Only 5 and 6 remain, but they differ in the log, the links and approvals | `runInBothVersions` is back for six, which pass with 3 seeds. The seventh is the next row |
| `TestApprovalDestroysNothingOfADonorThatCannotReadItsQuarantine` at version 5 | **It failed, for a regression of the product.** The keys were deleted although a running node had them, and the replay after the finalization was `undecidable`. a46de580 deletes nothing before version 6, and it passes with 3 seeds |
| `mask_oracle.go` skipped each deletion without `LastWrites`, so all of version 5 | From a46de580 on, such a deletion fails the schedule |
| CI ran each package of `go test ./...`, but not that command | 1c20f1cf runs it again. gofmt, `go vet`, golangci-lint and the race detector had stayed |
| Three incidents of the archive required no value of the first keys, nor that the overwritten and the deleted key stay so after a replay | `requireArchivedHistory` requires all of them |
| The row `key_set_is_complete` was deleted, and its guard exists | It is back, and `TestKeySetBesideAnotherLostBlockKeepsEveryIntactKey` kills it |

## Weaker at 726c8ff1

| Change | Verdict |
| --- | --- |
| `deletion_oracle.go` became `mask_oracle.go` | A later bad sector on any node excuses every earlier late copy, where the old oracle checked that donor's block. Its check of stale records is new |
| `test/writes`: 2 minutes for the Go client, and a RESP error after 2 s is excused | Its pair `TestEveryWriteOutlastsTheFaultOfANode` has a tighter limit (1 or 1.5 s against 4 and 5 s), the same workers and no excuse. It has 10 cycles, and passed once with 40. But its kill and freeze act only on connections, so this test no longer bounds the failover of a real process |
| `test/runbook`: the load has `--timeout 1m` | Its pair has a tighter limit, with one program and no finalization. `test/upgrade` keeps those with default timeouts. The runbook's own commands have no limit |
| The row `unreadable_quarantine_is_no_answer` | Its guard exists, and the mutant survives the rewritten incident (run). The replay now makes up for it, so the guard has no test |
| The row `stalls_do_not_collapse_a_rebuild` | Its test is unchanged, but no mutant shows that it can fail |
| `TestRepeatedRebuildProvesNodesThatJoinedInAnotherOrder` waits for the stored IDs | The workload was changed around a bug of the product. Row 7044 is open, and a second test expects its symptom |
| `TestNoCommandOvertakesARedirectedOne` | The order holds for 20 s, and had no bound. That is a weaker rule of the product |
| The overload lane omits `consensus` and `server` | They run in simulated time, so starvation would show nothing. No test now runs them with starved threads, except through real processes |

## As strict, or the behaviour is gone

| Change | Verdict |
| --- | --- |
| Tests and rows of the gates of versions 4 and 5, and the rolling upgrades from 56ceeca and 3dd9de4 | The code is gone. The histories of version 3 remain, through the migration |
| `TestCommandLimitCountsOnlyArguments`, `TestMGetReplyIsBounded`, `TestGoRedisWorksWithDefaultOptions`, replay's plain fixtures | As strict, with the behaviour that version 5 already had |
| `TestDiagnosisCallsNoDeletedBlockRepairable`, `TestRestoreNeedsTheVersionOfTheArchive`, the repeated rebuild of version 4 | The same assertions, after another setup |
| Incidents of the approval: "no deletion" became "every value, after a repair or a replay" | As strict for the data at version 6, with the same faults. The waits and their diagnoses are gone |
| `ReplayTarget` ends "stays absent" for a key | Only after an applied replay of that key |
| `TestSalvageAwaitsDiskSpace` | Only the pending approval is gone |
| The guess of cluster clients: three files, and their rows | The code is gone. The rules that remain have tests on the cluster port |
| `myself` without slots; the handshakes of `WATCH` | They follow rows 7019 and 5501. More clients are refused |
| `TestDocumentedSettingsPreventResends` counts no redirected `SET` | That one was not applied |
| `test/clients`: no refresh of redis-py by hand | Stricter |
| `TestScanListsASlotThatHasLeftTheNode` ignores repeated keys | `SCAN` may repeat a key, and each key is still required |
| RESP, router, client, admin, server, transport and consensus in simulated time | Stricter: no repetition after a stall, default timeouts, exact durations. Fewer of them use the kernel's TCP |
| Black-box tests of the scheduler | The same limits and seeds |
| White-box tests of the scheduler, and the two deleted ones | They follow the new state. `TestBlocksYieldToBursts...` has no upper bound on the rate, and the pause is no longer tested through a fetch |
| `TestBackupsLeaveANodeThatIsShortOfSpace` | The old count was the symptom of row 7010. The count is still exact, and a write follows |
| `TestRebuildAfterARandomRestoreServesOrReportsEveryWrite` | Stricter |
| Tests of the commit pipeline and the log's stamps | The same assertions |
| `TestBatchWhoseSkippedValuesExceedAnEntryIsRefused` | Stricter. A second case of row 6307 is an expected symptom |
| `decommissioned_node` of `test/upgrade` | It requires one of two refusals in the log, not the exit, and still every later event of the feed |
| Golden directories | Stricter: each release is also finalized |
| Process clusters on tmpfs; no timeout for a mutant's baseline | CI already used tmpfs. A mutant keeps its 4 minutes |
| `test/runbook` without the race detector | It only drives other processes |
| Limits of the leader's new tests | They were set before their first commit |
| `liveness.go` and the golden directories finalize when a diagnosis asks for it | They follow the new rule, and require the same end state. An approved block now answers `DAMAGED` until the finalization |
| `TestCopyBehindASummaryOfDeletionsAnswersNothingWrong` empties the leader's replies; the rows that follow the replay's code | The same assertions |
| `TestReplayRestoresKeysThatWereMaskedBeforeTheFinalization` became `TestApprovalDeletesNothingBeforeTheFinalization` | Stricter for new deletions. It no longer replays one that e2314da2 has recorded |
| 726c8ff1: tests remove a second defence (missed seals, trusted time, a registration) | Stricter. The test of the digest conflict now varies its records, and no longer the cluster version |
