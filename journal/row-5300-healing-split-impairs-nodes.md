# Row 5300: the end of a network split impaired healthy nodes

**Found by** an independent test of network faults.

**Cause.** No minority explains a split into halves, so nobody is blamed. Its links return one by one, each at its next retransmission or dial. A minority explains the last of them,
and their silence already exceeds the timeout.

**Fix.** For 4 s after the detector has last seen such a split, it blames nobody for silent links.

**Test.** `TestSplitWhoseLinksReturnOneByOneBlamesNobody`.

**Cost.** A node that stays cut off after a split is found 4 s later.
