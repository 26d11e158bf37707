# Without a quorum, `status` advised empty nodes (row 2305)

**Found by** an independent test of the status commands and the web page, on 3dd9de4.

**Symptom.** With two members down and every node running, `status` said that every partition refuses writes, and suggested starting empty nodes.

**Cause.** The provisional view evaluated the holders of the metadata log, of which only a leader knows. A real leader gave the same advice for
nodes that it knew to be running, such as those whose disks had not stored the log yet.

**Fix.** A provisional view raises no such condition; that part came with 2832b2e1. A leader names an empty node only as the last resort, and only for nodes that are down.

**Tests.** `TestProvisionalStatusAsksForNoHoldersOfTheLog` and `TestNoConditionAdvisesToEmptyARunningNode`.

**Cost.** None.
