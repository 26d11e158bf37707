# Stalled handshakes without a certificate closed a node's first port (row 5511)

**Found by** an independent test of credentials, on 76fac1a5.

**Symptom.** With a limit of 1,024 descriptors, 300 connections that sent only a hello kept Go clients and operators out of a node.

**Cause.** A connection ceased to be evictable with its first bytes, which prove nothing. Row 2504 had fixed only the RESP port.

**Fix.** While a quota is full, a connection that has not finished its handshake within 1 s can be evicted.

**Test.** `TestUnfinishedHandshakesExcludeNobody`. **Cost:** on a full port, a genuine handshake that takes over 1 s may have to be repeated.
