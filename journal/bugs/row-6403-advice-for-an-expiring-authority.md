# The advice for an expiring authority renewed nothing (row 6403)

**Found by** an independent test of credentials, on 456ccc36.

**Symptom.** If the authority was about to expire, the condition and the alert advised `issue --replace`, which printed the same expiry. The documents also said that a RESP client with the previous `ca.crt` works until the next rotation, but it fails when that authority expires.

**Cause.** No certificate outlasts its authority, the old one's signature of the new one included. The texts ignored that.

**Fix.** The condition, the alert and the documents name the rotation, and the documents that limit. No behaviour changed.

**Test.** `TestAdviceForAnExpiringCertificateNamesTheRotation`.
