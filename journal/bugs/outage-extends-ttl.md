# A metadata outage lengthened later expiries

**Found by** an independent test of expiry.

**Symptom.** After an outage of 300 s, keys written in the first moments were readable up to 6 s too long.

**Cause.** A node adds 2% of drift since its last agreed time, and a new leader renews leases before it has one.

**Fix.** A renewal without a time replaces that allowance by the drift that the node's wall clock has measured, between 0 and 2%.

**Test.** `TestMetadataOutageDoesNotLengthenLaterTTLs`.

**Cost.** None measured.

## A write during the outage

An independent test with `isolation_timeout=10m` found that such a write still got the allowance: after 240 s, `EX 10` was served for 14.8 s.
One estimate was both the upper bound that makes reads wait and the start of relative expiries. The start now has the allowance of at most 20 s,
or the drift that the wall clock confirms (`TestMetadataOutageDoesNotLengthenATTLThatIsSetDuringIt`). The upper bound is unchanged, so such a key is
refused early while the outage lasts, like every older key.
