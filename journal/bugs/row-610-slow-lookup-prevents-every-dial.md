# A slow lookup prevents every dial (row 610)

**Symptom.** With the first of two name servers down, each lookup took 5 s, and a restarted cluster had no leader after 90 s.

**Cause.** Dial timeouts of 1 to 4 s included the lookup, and each expired dial abandoned it.

**Invariant.** An attempt that times out leaves the next one better off. A lookup outlives its dial, and its addresses serve later dials while a refresh is slow or fails.
A slow handshake doubles the next timeout of that peer, on both sides, up to 32 s. A failed dial is logged once a minute for each address.

**Rejected.** Longer timeouts, or starting them after the lookup: every redial would still take 5 s, and a member's greeting, which dials back, has only 5 s.

**Limits.** A TCP connection must open within 2 s, and a member's greeting must end within 5 s. A link that slow cannot renew a default lease either.
