# What a metadata rebuild can prove without some nodes

**Problem.** `meta rebuild` proved a partition if every copy of its newest known record answered, because "any later record
reaches one of those copies first". An approval breaks that: A, B and C are off, and the partition restarts on D, E and F. After a
loss of the metadata, `--gone D,E,F` then served the old history and reported that nothing needed an approval.

Reading for the same kind of fault found more:

| Sibling | Now |
| --- | --- |
| D, E and F are only in a cluster file, or answer from empty mount points | Every file counts, and an empty node is unheard |
| A partition that is sealed empty moves to new nodes with no approval at all | The rule is about any opening without a member of the last write set |
| The gone nodes had seen higher terms, so the rebuilt service's seals did not void their entries | Terms and generations skip ahead when a node is unheard |
| An unknown primary on gone nodes may still run | An approval waits out the isolation timeout |

| Option | Verdict |
| --- | --- |
| Prove nothing if two nodes are unheard | Safe, and the rule of cluster version 2. Two gone nodes cost 48,000 approvals |
| Trust a copy's record up to the newest revision that its node has seen | Needs no new state, but a returning node gets the revision before the records of copies that it has lost |
| Announce every new copy to all nodes | Also covers the last limit below. It would put a cluster-wide sync into each replacement of a mass outage |
| **Announce relocations to a quarter of the nodes** | Chosen. They are rare, so they fit the definition, which every node already syncs |

None of the others was built. When the quorum first rises above 2, the same definition lists every partition with an earlier
approval, so a node that knows the higher quorum knows those too. Lowering the quorum needs the former one: otherwise three nodes
could lower it alone, go on, and be "fewer than the quorum" to the rest. So after a sudden loss of over three quarters of the nodes,
a relocated partition accepts no write until nodes are added. That case cannot be told from a site-wide power cut.

**Wrong guess.** The lone reader waited for the quorum too. Three existing scripts approve a loss with one live node and expect
reads. A reader acknowledges no write, so it now waits only while enough nodes are up.

**A returning disk.** Its records are merged before it registers, since the first assignment overwrites them. An unproven record
hides its witnesses behind generation 0, which 877d2b1 also refuses, and keeps the true generations in its copies.

**Limits.** A node that no file and no heard disk names is unknown. A heard disk that is undetectably old (an image, or a lie that
spans a whole replacement of its peers) hides a later history if every other holder of it is unheard.
