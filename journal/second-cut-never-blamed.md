# An old verdict hid a new cut

**Found by** an independent test of the core. A node was cut from its peers 0.3 s after another's cut had healed. No partition took a write while the second cut lasted.

**Cause.** Any silent link of an impaired node prolonged its impairment, and counted as explained. Every impaired node, even a slow one, counted against the
majority that a new verdict must leave. So the healed node was never cleared, and the cut one never blamed.

**Fix.** A link is explained by its impaired end only if the other end has no more silent links. Only nodes that explain a link count against the majority,
and an opening ranks them after other impaired nodes. A first attempt kept the old meaning of explained, and blamed the wrong end beside a slow disk.

**Test.** `TestCutNodeIsBlamedWhileAnotherIsImpaired`.

**Cost.** None.
