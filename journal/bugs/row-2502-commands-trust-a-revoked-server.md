# Row 2502: commands and the Go client trusted a server with a revoked certificate

**Found by** an independent test of the limits and credentials, on 3dd9de4.

**Symptom.** After `revoke m0`, a mock server with the key of m0 answered five of five `status` commands, which printed its answer.

**Cause.** Only nodes and members knew the revocations.

**Fix.** `revoke` appends to `revoked.log` in the credentials directory, which commands and clients read every second. That does not reach another machine, so they also ask the
members and two nodes before their first request, and wait for most members. One leaked key cannot be that majority, and cannot revoke the others: a client needs an operator's signature, or two
senders (row 2501). A lasting client asks again every 30 s, and closes its connections to a revoked server. A process also ends the running HTTP requests of a revoked operator.
Redis libraries have no such channel, so `revoke` of a server prints the steps of the rotation and of the change of passwords.

**Tests.** `TestRevokedMemberCannotHideItsRevocation`, `TestCommandAfterTheRevocationOfAServer`, `TestClientLeavesARevokedServer` and `TestRevocationLogAppliesToCommandsAndClients`.
The script `command-trusts-revoked-member` passes.

**Cost.** With credentials, a command and `client.Open` make five more handshakes at once, and take one round of them longer: up to 1 s while most members are silent. They then proceed, because a diagnosis
must work without a quorum. Each Go client makes two handshakes every 30 s. At 10 s, and always with a member, 2,400 clients took about a tenth of a core on each.
