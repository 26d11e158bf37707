# Row 4004: one S3 reply that broke off ended a command

Found by an independent test of backups behind a failing proxy.

**Symptom.** `restore`, `archive verify` and `archive status` exited with 1 after one connection had closed within a reply's body.

**Cause.** The S3 client repeats a request only until it has the reply's header.

**Fix.** The transport reads the body of a ranged reply before it returns, so a break counts as a failed attempt.

**Test.** `TestReadIsRepeatedAfterItsReplyBreaksOff`. `TestPageOfAProxyIsNoDeletion` refutes the suspicion that such a page passes for a deletion.

**Cost.** Each read is copied once more.
