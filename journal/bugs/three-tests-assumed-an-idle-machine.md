# Three tests failed on a busy machine

**Found by** CI, and by runs under CPU overload. In the first two cases the system behaved as documented.

| Test | Cause | Now |
| --- | --- | --- |
| `TestHalfClosedConnectionReceivesAllReplies` | The write waited 0.5 s for a CPU after its client's half-close, so it had to be refused | A refusal passes only after that time. A second case, whose write cannot become late, requires success |
| `TestExpiringCertificateIsAConditionEverywhere` | Partitions can be healthy before a node's first lease renewal, and `/readyz` is 503 until then. With a `confirmationInterval` of 300 ms, 7 of 15 runs failed | It waits for `ready` |
| `TestErrorsHaveTheirPrefixes` | A retry that was in flight at the timeout hid the reason of all earlier refusals | The error names the previous attempt's reason too (`TestTimeoutOfARetryKeepsThePreviousCause`) |

**Wrong guess.** That the new search for a half-close had caused the first failure. The limit of 0.5 s is older.
