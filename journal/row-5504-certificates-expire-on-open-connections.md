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

**Open (5505):** a node with an expired certificate keeps its roles, although it accepts no new connection. `status` warns for 30 days before, and has an alarm after.
No fix was built. It needs a cause of impairment that spares the nodes when all of them expire together.

**Cost.** A Go client that has not renewed stops at the expiry, not at its next reconnection.
