# Bug 281: tests released ports that they still used

**Found by** CI, in the race step.

**Symptom.** `TestSubscriptionLeavesIsolatedFollower` failed with `bind: address already in use` when it restarted a fake member.
Just before, a listener of another test on that port had refused a handshake for its cluster ID.

**Cause.** The fake listened on port 0, closed the listener to simulate a crash, and bound the same port again. In between, the
kernel may assign the port to any listener or outgoing connection. The same mistake was in:

| Where | Assumption |
| --- | --- |
| The transport's redial test, the restart of `salvor web` | A released port can be bound again |
| `s3test`, `test/runbook`, `test/upgrade`, the cloned directory in `test/promises` | A released port stays free for a child process |
| The load generator's test of a stopped node | A released port refuses connections |
| `TestOutgoingConnectionLeavesItsPortToListener` | No other program shares one of 20 ephemeral ports |

**Fix.** `porttest.ReserveAddress` binds a socket, sets `SO_REUSEADDR`, never listens, and closes it when the test ends. Linux
assigns that port neither to a bind to port 0 nor to an outgoing connection. A listener in any process can bind it explicitly, and
connections are refused while there is none. `porttest.OpenListenerAt` also shuts its socket down on `Close`, because a child
between fork and exec holds a copy. The last test of the table now reads `SO_REUSEADDR` from the outgoing socket, without a loop.
Servers of `httptest` are unchanged: each listens until its test ends.

**Tests.** `TestAddressStaysReservedBetweenListeners` and `TestCloseStopsListeningDespiteInheritedDescriptor` test the mechanism.
`TestTestsListenOnlyOnReservedAddresses` checks each `net.Listen` in the source of the tests. To reproduce the failure:

```sh
go test -c -o router.test ./internal/network/router
unshare --net sh -c 'ip link set lo up
  sysctl net.ipv4.ip_local_port_range="40000 40199" net.ipv4.tcp_max_tw_buckets=0
  for i in 1 2 3 4 5 6; do ./router.test -test.run "LeavesIsolatedFollower|CachedRoutesOutlive" -test.count 30 & done; wait'
```

85 of 360 test runs failed before the fix, and none after it. The other packages that listen passed with 1,000 or 3,000
ephemeral ports, except that `TestIncident43IdleClientsStarveNeitherDiskNorReplication` exhausts 1,000. It passed with 4,000.

**Cost.** One descriptor for each address in a test.

**Options that lost.** A retry of the bind leaves the first test's clients dialing the second test's listener. A listener that stays
open and resets connections is no crash, since the dial succeeds. A random loopback host makes a collision rare, not impossible.
A network namespace for each test needs privileges.
