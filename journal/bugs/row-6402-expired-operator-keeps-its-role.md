# An expired operator certificate kept its role on an open connection (row 6402)

**Found by** an independent test of credentials, on 456ccc36.

**Symptom.** 25 s after its certificate had expired, an operator changed a setting over an HTTPS connection that it had kept in use.

**Cause.** Each HTTPS request was checked for a revocation, but not for the expiry. Only the connections of Go clients had a timer.

**Fix.** A request with the expired certificate of a client or command closes its connection, and does not run. A refusal with 401 would have ended a long command whose certificate was renewed in time.

**Test.** `TestRequestOnAnOpenConnectionNeedsAnUnexpiredCertificate`. On real processes the first request after the expiry loses its connection. **Cost:** one reading of the clock for each request.
