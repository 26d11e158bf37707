# Row 2504: connections without authentication kept RESP clients out

Found by an independent test of the stated limits.

**Symptom.** 4,200 idle TCP connections made a node refuse every client for 20 s.

**Cause.** A connection took its slot before the handshake, and kept it until its timeout.

**Fix.** At the limit, a new connection closes the oldest one that has sent no valid password for a second. In the original case, 3 of 30 clients were still refused.

**Second fix.** Those three arrived while the oldest idle connection was younger than that second. A new connection now waits for up to a second while any other has sent no password.
The same case then refused 0 of 30 in two runs, against 3 of 30 in one run of e2314da2.

**Test.** `TestUnauthenticatedConnectionYieldsToANewOne`.
