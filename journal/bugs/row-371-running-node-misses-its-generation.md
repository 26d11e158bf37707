# A node that ran throughout a rebuild was never a witness (row 371)

**Found by** an independent test of the metadata service. A rebuild counted a running node as unheard. The node later joined a write set, and was its last live replica.
100 of 100 reads were refused, and `diagnose` called its disk wiped or restored.

**Cause.** A rebuild raises the generation of an unheard disk, and keeps its run registered. A run learned its generation only when it registered, so its evidence,
its identity and its next dump had the old one.

**Fix.** On a run's first heartbeat on a connection, the leader repeats the answer to its registration if the generation is one that a rebuild gives. That precedes every fence.
The run logs the higher generation, as it would after a restart. No earlier write set names that generation, so an image is no witness of its old data.
Ending the run would also have worked, but only under a supervisor.

**Tests.** `restore_generation_test.go`. The first case on real processes now reads all 100 keys, also after a failover.

**Cost.** One message for each connection of such a node. The protocol is unchanged: a node of an earlier build ignores the message, and still needs a restart.
