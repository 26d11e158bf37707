# Two changes of the roster left no margin

Both stopped every write of a cluster whose partitions were all healthy. Neither lost data, and neither occurs on 56ceeca.

**Shrinking.** 27 of 30 nodes were decommissioned, and stopped as soon as every partition was healthy, as the manual says. Writes stopped in 2 of 2 runs, and in
neither run with a delay of 2 s or 20 s. A decommissioned node counted toward the size of the quorum while it had a copy, so the quorum fell below 4 only after
the last copies had moved. Now the remaining nodes alone decide its size, so it falls at the decommission. The leaving nodes remain holders. 3 of 3 runs pass.
Requiring `ok-to-stop`, which did refuse the stop, would have changed a documented procedure.

**Growing.** About 60 nodes were registered and stopped one at a time, beside 3 running ones. The quorum rose as soon as exactly that many nodes ran, so the
stop of a new node without any copy ended the writes. Now the default quorum rises only while most nodes run. That costs no proof, which needs nearly all of them.
An explicit `confirmation_quorum` still applies once that many nodes run.

**Review.** Joint consensus makes any sequence of quorums safe, so neither rule can cost an entry. The second had two holes. Leaving nodes counted as running, although they
may stop at any time. And a rack cap that had to wait also kept a higher quorum from falling. Now only the remaining nodes count, and the quorum and the cap are bounded separately.

**Full disks.** Only a node that had held an entry reserved space for the log, so with every disk full no node could replace a holder. Now every node reserves it.
