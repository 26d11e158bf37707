# Row 3300: a lost replay superseded a newer lost write

**Found by** an independent test of the operator's tools, which saw it once on real processes. A unit test reproduces it.

**Symptom.** A replay ran while the node with a key's newest lost write was down, and applied an older one. A second approval lost that replay. The next replay applied the older
value again, called the newer write `superseded`, and exited with 0.

**Cause.** A replayed plain write looks like a client's, and has the highest decree.

**Fix.** A write is `undecidable` if it has the effect of an earlier approval's write, which was the newest on some node, and other nodes have a different write between the two.

**Test.** `TestLostReplayOfAnOlderWriteSupersedesNoNewerOne`.

**Cost.** A client's write that matches that pattern by chance needs a review.
