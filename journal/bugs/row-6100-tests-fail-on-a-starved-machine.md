# Row 6100: tests with sockets failed on a starved machine

**Found by** CI, in which 15 tests of `resp`, `router`, `web` and `server` failed with the race detector while the host withheld CPU time.

**Repetition.** The packages' race binaries ran on 6 to 12 cores beside a load of 100 to 480, and were stopped up to 12 times for 1 to 20 s. The seven browser tests
failed as in CI without any stop. The runs also showed three bugs of the product: rows [6101](row-6101-paused-client-reports-no-leader.md),
[6102](row-6102-stalled-read-confirms-a-closed-client.md) and [6103](row-6103-scan-ignores-the-lease.md).

| Cause in the tests | Now |
| --- | --- |
| Waits for an event ended after 20 or 30 s, although they only detect a hang | Two minutes. `TestLostSlotIsReportedAfterTheQuietPeriod` covers the one rule that a slower timer of the product could now stand in for |
| Every RESP command had the real timeouts of 4 s and 20 s | The fixture suspends a default timeout. A test that needs one sets its own, or calls `enableRequestTimeout` |
| A stall makes an attempt of a write late, and its repetition changed a count of requests | The fake nodes count late attempts |
| The fake members forgot changed addresses, which a client needs when it subscribes again after a stall | They store them |
| A short timeout could end a write before it was sent | `submitUntilSent` repeats a write that was not sent. `restartTimeouts` starts the timeout after the examined events |
| `waitForLateAge` counted a stall, in which the server did not run either | It sleeps in steps |
| Seven pages polled 48,000 partitions every 2 s at once. A page shows nothing while its overview takes longer than its own timeouts | One page at a time, and the fake leader encodes its list once |
| Up to 20 clusters shared the test process of `server` | At most four |
| A dial, an HTTP request or a revocation had one attempt of 2 to 5 s | `stalltest.RepeatAfterStall` makes up to three attempts, but only while an independent goroutine measures a stall of a second |
| The kernel ends a connection whose receive window stays closed for 4 s | The echo tests of `transport` clear `TCP_USER_TIMEOUT` |
| A refused client had 1 s for its TLS handshake | Two minutes in `TestUnauthenticatedConnectionYieldsToANewOne` |
| The waits of `consensus` ended after 20 s | Two minutes in real time, and 20 s in simulated time |
| The Go client, go-redis and the operator's client had their default timeouts | Two minutes |

| Package | Runs with stops that failed before | After |
| --- | --- | --- |
| `router` | 3 of 3 | 0 of 5 |
| `resp` | 3 of 3 | 0 of 2, and 1 of 3 before the fix of row 6103 |
| `server` | 3 of 3 | 1 of 3 |
| `web` | 1 of 1, without stops | 0 of 1 |
| `transport` | 3 of 3 | 0 of 6 |
| Four tests of `consensus`, with stops of 10 to 20 s | 2 of 2 | 0 of 2 |

The load was 350 to 480 in the first column's runs of the first four packages, and 100 to 220 in the others. `admin`, `poller` and `fault` passed such stops unchanged. So did `cli`, `local`,
`test/writes` and `test/runbook` with stops of up to 3 s, in one run each.

**Still sensitive,** to a stall of at least the given length at the wrong moment: `TestAdminEndpointsRequireTheirRoles` (10 s, in an upload), `TestConcurrentSendersKeepTheirOrder` (4 s),
`TestRESPStoreSkipsStoppedNodesAndClassifiesErrors` (presumably 5 s, in a dial), the RESP tests that keep a real request timeout, RESP commands in `server` (2 s),
and `TestBusyNodeKeepsItsClients` (1.5 s). The last two also fail at a shorter stop that ends with `SIGCONT`, which a node takes for a pause by design.

**What failed.** The first `RepeatAfterStall` repeated any failure that had taken 2 s. A review showed that three tests then passed although each process hung in its first revocation.

**Cost.** A mutant that hangs a test of these packages takes two minutes in place of 20 s. There are about twenty.
