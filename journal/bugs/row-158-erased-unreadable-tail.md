# A start erased an unreadable tail before it recorded the loss

**Found by** an independent test of the log. After a crash in between, two such nodes were witnesses and sealed below an acknowledged write.

**Cause.** Only the identity recorded the loss, and it was stored after the erasure.

**Fix.** The log skips one LSN, and stores that in its catalog before it erases anything. Every later start finds the hole.

**Tests.** `TestUnreadableTailIsStillALossAfterItsErasure`.

**Cost.** None.
