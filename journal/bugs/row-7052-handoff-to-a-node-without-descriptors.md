# Row 7052: a primary moves to a node that cannot open its tables (open)

**Found by** an independent test. e2314da2 does the same.

**Symptom.** A former primary restarts, rejoins as a backup, and runs out of descriptors (`salvor local deny --descriptors`). About 30 s later it gets its primary back. Every read of a table answers
`TRYAGAIN` for as long as the fault lasts, although two intact copies run, and `status` shows a healthy partition. No answer is wrong.

**Probable cause.** Only a stopped log counts as a lack of descriptors. A failed open of a table neither impairs the node nor stops a handoff.
