# Row 3011: a hung mark holder stalled writes for 3 s after one slow sync

**Found by** an independent test of default marks.

**Cause.** A holder's timeout includes six times the node's own peak wait for a sync, which decayed over about 30 s.

**Fix.** Once the node's last sync was fast, a single slow one is forgotten in twice its duration. The slow decay applies only to a wait that two syncs have reached, or while the disk is still slow.

**Test.** `TestHungHolderAfterOneSlowSync`. On four real nodes, a holder that hung 5 s after a sync of 1.5 s stalled writes for 5 s before, and now for 0.4 s (one run each).

**Cost.** If shared storage stalls one node's sync, and some seconds later only one of its holders', that holder is replaced.
