# Row 4005: `status` kept the alarm of a renewed certificate

Found by an independent test of certificates that expire on open connections.

**Symptom.** After all certificates had expired and were renewed in turn, `certificate_expired` stayed for each process that had been renewed before the leader.

**Cause.** A process presented its new certificate to each member once, and ignored a failed handshake.

**Fix.** It repeats the handshake each second until it succeeds.

**Test.** `TestRenewalIsPresentedAgainAfterAFailedHandshake`.
