# `drain` of a silent node reserved nothing

**Found by** an independent test of the tools. A paused node was drained, resumed and rejoined. A second drain then left 6 of 6 partitions read-only.

**Cause.** The drain was stored only for a live run, and reported as done for any other.

**Fix.** It is stored for the registered run, live or not, and is done only once stored.

**Test.** `TestDrainOfASilentNodeLastsUntilItsRestart`. In the first case the second drain is now refused. **Cost:** none.
