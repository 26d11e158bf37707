# `revoke --keep-current` spared a replaced certificate

**Found by** an independent test of the upgrade. After `authority switch`, the revocation succeeded, and the replaced key still worked.

**Cause.** A successor keeps the issue time, so that an earlier revocation covers it. A revocation therefore cannot separate the two.

**Fix.** Until `authority retire`, the command refuses such a certificate, and names `issue --replace`. A successor is marked by its `NotBefore`. The first fix compared issue times, and missed a certificate issued between `add` and `switch`.

**Test.** `TestKeepCurrentRefusesACertificateThatSharesItsIssueTime`.

**Cost.** One more command in that case.
