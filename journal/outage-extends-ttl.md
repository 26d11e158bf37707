# A metadata outage lengthened later expiries

**Found by** an independent test of expiry.

**Symptom.** After an outage of 300 s, keys written in the first moments were readable up to 6 s too long.

**Cause.** A node adds 2% of drift since its last agreed time, and a new leader renews leases before it has one.

**Fix.** A renewal without a time replaces that allowance by the drift that the node's wall clock has measured, between 0 and 2%.

**Test.** `TestMetadataOutageDoesNotLengthenLaterTTLs`.

**Cost.** None measured. A write during the outage still gets the allowance, which exceeds 3 s only with an `isolation_timeout` above 150 s.
