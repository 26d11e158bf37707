# Certificates that expired on open connections (rows 5504 and 5505)

**Found by** an independent test of credentials, on 76fac1a5. **Cause:** only a handshake checked an expiry.

| Symptom | Fix | Test |
| --- | --- | --- |
| A leader with an expired certificate kept its role through its open connections. No command or restarted node reached it, so partitions became read-only | It resigns if a quorum of the other members is live and has valid ones | `TestLeaderWithAnExpiredCertificateResigns` |
| A client with an expired certificate kept reading the feed | A process closes a client's connection at that expiry, by its monotonic clock | `TestConnectionOfAClientEndsWithItsCertificate` |
| A client that had renewed in time raised the alarm of its old certificate until its restart | It reopens its connection to the leader after a renewal | `TestRenewalEndsTheExpiryConditionWithoutARestart` |

All three cases now pass on real processes, with certificates of 10 s.

**Rejected:** closing the connections between processes too. `init` issues all certificates in the same second, so their expiry would end all service at once,
whereas open connections leave time for a renewal.

**A node (5505)** with an expired certificate kept its primaries, which no new Go client could reach. It now counts as an unfit primary, so the ordinary handoff moves them, and returns them after the renewal.
It stays a backup while its links are open. A successor needs new connections, so a partition moves only if two of its live copies have certificates that last another minute.
Nothing moves when all expire together, nor when only the first of them is renewed. An impairment was rejected, since it would also have dropped working backups.
An independent test of the fix found that a second expiry made the first node fit again, and moved primaries back to it. No such handoff now goes to an expired node (`TestPrimaryDoesNotReturnToAnExpiredNodeWhenASecondOneExpires`).
The other tests are `TestNodeWithAnExpiredCertificateLosesItsPrimaries` and `TestPrimaryWithAnExpiredCertificateStaysWithoutTwoValidOnes`.

**Cost.** A Go client that has not renewed stops at the expiry, not at its next reconnection.
A partition that has moved continues with two members if its new primary has no open link to the expired node.
The same test showed that the expired node's own RESP clients get `TRYAGAIN` for a moved partition, if that node has not yet sent its new primary a request.
The handoff stays: without it, that partition is out of reach for every new Go client, and for the clients of each valid node that restarts.

**Open (5505).** A failover while only one valid copy is live can choose the expired node. The restarted copy then cannot connect to it, so the write set stays at two, and no handoff follows until the renewal.
An independent test of the fix showed that in 3 of 3 runs, and not with a `drain` before the stop. No change of the ranking was tried, and no test shows it.
