# `revoke` reported success for a digest that no node has (row 5510)

**Found by** an independent test of credentials, on 76fac1a5.

**Symptom.** An operator revoked the SHA-256 of a leaked password with limits. The command exited with 0, and the password kept working.

**Cause.** Such a password has another hash, and nothing compared the argument with `passwords.sha256`.

**Fix.** A digest that the directory's list lacks is refused, with the step that works. A directory without that list still accepts any.

**Test.** `TestRevocationNamesResolve`. **Cost:** none.
