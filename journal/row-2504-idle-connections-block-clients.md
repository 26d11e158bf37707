# Row 2504: connections without authentication kept RESP clients out

Found by an independent test of the stated limits.

**Symptom.** 4,200 idle TCP connections made a node refuse every client for 20 s.

**Cause.** A connection took its slot before the handshake, and kept it until its timeout.

**Fix.** At the limit, a new connection closes the oldest one that has sent no valid password for a second. In the original case, 3 of 30 clients were still refused.

**Test.** `TestUnauthenticatedConnectionYieldsToANewOne`.
