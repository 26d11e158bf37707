# An old verdict hid a new cut

**Found by** an independent test of the core. A node was cut from its peers 0.3 s after another's cut had healed. No partition took a write while the second cut lasted.

**Cause.** Any silent link of an impaired node prolonged its impairment, and counted as explained. Every impaired node, even a slow one, counted against the
majority that a new verdict must leave. So the healed node was never cleared, and the cut one never blamed.

**Fix.** An impaired node explains no link if recent echoes connect it to a majority, and its silent links all end outside that, at nodes which a working
one does not reach either. It then counts towards the majority, and an opening prefers it to a node that is cut off.

**A first fix** compared the two ends' numbers of silent links. Those depend on who probes whom, and a second independent test saw it blame all 20 healthy nodes
in turn when a rack of ten consecutive ones was cut off.

**Tests.** `TestCutNodeIsBlamedWhileAnotherIsImpaired`, `TestCutOfConsecutiveNodesBlamesOnlyThose`.

**Cost.** While a link is silent, the leader computes the connected components every 50 ms.
