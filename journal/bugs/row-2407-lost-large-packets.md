# Row 2407: a wrong MTU caused no failover

Found by an independent test of faults from public reports, with network namespaces on a bridge.

**Symptom.** A metadata leader whose switch port dropped large frames kept its term and committed nothing. A node with that fault failed its forwarded reads, and `status` said healthy.

**Cause.** Heartbeats and probes are small, and have connections that large messages do not stall.

**Fix.** Both now fill a jumbo frame at times.

- A node pads one probe to 10 KiB every 5 s. That stalls the connection, and the existing rule for silent links applies. One silent link does not tell which end is at fault, so a suspected node pads up to three.
  It pads none after a slow echo or a large entry: on overloaded links of 80 KiB/s, the padding made 4 of 20 seeds starve their writes, against 1 without it.
- The leader sends padded Raft heartbeats every 2 s. If twice in a row a quorum answers only the small ones, it asks a peer to campaign, and resigns if that fails. It has the longest log, so it could win an ordinary election.

A bound on the time without a commit lost: slow disks and slow links exceed it too, and small entries commit while large assignments stall. Padding only the probes of overdue peers would miss
clients that connect to the primary.

**Tests.** `TestNodeThatLosesLargePacketsIsImpaired`, `TestLeaderThatLosesLargePacketsHandsOver` and `TestFollowerThatLosesLargePacketsEndsNoLeadership`. On real processes, no read failed, and all writes
succeeded 15 s after the leader's fault began.

**Cost.** About 4 kB/s each way for a node, and 5 kB/s from the leader to each member. If most members have the fault, the leadership moves every 14 s.
