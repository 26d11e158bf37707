# A rebuild heard wiped nodes that a restored service had registered

**Found by** an independent test of the rebuild. The two nodes with the last writes were wiped, and registered with restored members before the others halted
them. The rebuild proved two stale copies, and 40 of 80 writes read nil.

**Cause.** The restored service gave the empty disks a generation, a definition and the old record, so they looked whole. The rebuild asked whether a node was
heard, where the proof needs the disk.

**Fix.** A member must answer with the generation that the write set names. A disk without entries or membership is unheard if a restored service may have
registered it, so it also counts against the relocation quorum.

**Test.** `TestWipedDisksThatARestoredServiceRegistersAreNotHeard`.

**Cost.** A partition whose member was wiped just before the loss of the metadata needs an approval. On emptied members, a spare node that was once wiped counts as unheard,
unless every node has last heard from the same leader. Without that exception, an independent test of this fix found that two replaced disks without copies left
0 of 24 intact partitions proven (`TestReplacedDisksOfAnUncontradictedServiceAreHeard`).

**Wrong guess.** The first rule also refused an intact spare node that had stored no revision yet, which brought back
[the needless approval](row-112-rebuild-after-assignment.md) (`TestFirstDiskOfASpareNodeIsHeardByEmptiedMembers`).
