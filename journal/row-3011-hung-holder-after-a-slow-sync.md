# Row 3011: a hung mark holder stalls writes for 3 s after one slow sync (open)

Found by an independent test of default marks.

**Cause.** A holder's timeout includes six times the node's own peak wait for a sync, which decays over about 30 s. No fix was tried.

**Test.** `TestHungHolderAfterOneSlowSync`, as an expected failure.
