# Row 5300: the end of a network split impaired healthy nodes

**Found by** an earlier observation, and then shown on real processes.

**Cause.** No minority explains a split into halves, so nobody is blamed. Its links return one by one, each at its next retransmission or dial. A minority explains the last of them,
and their silence already exceeds the timeout.

**Fix.** For 4 s after the detector has last seen such a split, it blames nobody for silent links.

**Test.** `TestSplitWhoseLinksReturnOneByOneBlamesNobody`. Six real nodes whose split ended for one node a second had two impaired before, and now none.

**Cost.** A node that stays cut off after a split is found 4 s later.
