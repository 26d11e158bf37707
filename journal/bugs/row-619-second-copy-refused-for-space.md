# A read-only partition got no second copy on disks that were 70% full (row 619)

**Found by** an independent test on five real nodes: 60 partitions of 100 bytes stayed read-only, with 104 to 169 MB free on each node.

**Cause.** Every target kept free half of its data plus its largest partition, whatever the urgency of the copy.

**Fix.** The target of a second copy keeps a tenth of its data, as a node that gets its own copies back does. A node with the full headroom still comes first.
`TestHeadroomDelaysNoSecondCopy` shows both.

**Rejected, not built:** no margin at all. A node's reserve is at least an eighth of its tables, so below a tenth it already uses that reserve, and many small copies
could fill its disk and take it out of every write set.
