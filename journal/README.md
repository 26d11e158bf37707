# Design decisions

Each entry has the problem, the options with their numbers, and the choice. It describes the build of its day; [docs/](../README.md#documentation) describes the present one.
The files in [`bugs/`](bugs) record bugs. Those named `row-NNN-*` carry the number that tests use.

## Replication and failure detection

- [replication-protocol](replication-protocol.md): where the protocol departs from its starting design, and the counterexamples.
- [exactly-once-writes](exactly-once-writes.md): each attempt carries a ballot and a short deadline, so a later server can prove its absence.
- [lease-length](lease-length.md): the length of a stall against false verdicts on busy nodes.
- [node-health](node-health.md): nodes observe partial failures, and the metadata leader gives one verdict.
- [disk-stalls](disk-stalls.md): one long stall under load blames its disk.
- [boot-clock](boot-clock.md): leases count the time for which a host is suspended.
- [catch-up](catch-up.md): a primary protects its tables from merges while a copy is outside the write set.
- [write-admission](write-admission.md): a write is admitted only if it can commit within its own timeout.
- [cluster-time](cluster-time.md): keys expire by a time that the metadata service commits on demand.

## Proofs and recovery

- [evidence-of-a-disk](evidence-of-a-disk.md): how far the files of a restarted node are trusted.
- [node-start](node-start.md): a start scans the log, classifies the disk, and only then writes.
- [remote-marks](remote-marks.md): other nodes store the end of a node's log, which proves a lone survivor.
- [mark-holder-choice](mark-holder-choice.md): the fewest holders that survive the loss of half of the racks.
- [holder-pings](holder-pings.md): mark holders end the reads of a run that the leader cannot reach.
- [recovery-by-marked-decree](recovery-by-marked-decree.md): a loss report that marks prove empty needs no approval.
- [log-witnesses](log-witnesses.md): the modelled successor of remote marks, the restore without members, and service without a quorum. Not built.
- [direct-opening](direct-opening.md): one record seals and opens a partition whose copies are complete.
- [mass-recovery](mass-recovery.md), [outage-timeline](outage-timeline.md), [outage-with-marks](outage-with-marks.md): where the time goes when hundreds of nodes return.
- [leader-load-of-many-nodes](leader-load-of-many-nodes.md): work of the metadata leader that grew with the square of the nodes.
- [contradictions](contradictions.md): a partition stops when a copy shows that it lacks committed writes.
- [diagnosis-without-quorum](diagnosis-without-quorum.md): the tool collects views, and decides with the leader's code.
- [triage](triage.md): a diagnosis of 48,000 dead partitions.

## Losses

- [loss-reports](loss-reports.md): exact ranges; a damaged entry loses only itself.
- [decree-limit](decree-limit.md): the bound on unknown writes follows the write rate.
- [exact-loss-by-marks](exact-loss-by-marks.md): marks end the range when every copy is gone.
- [table-verification](table-verification.md): a report waits for no table, and vouches for none that is unread.
- [approvals-and-retirement](approvals-and-retirement.md): an approved block is a recorded deletion; a former copy is deleted after a verification.
- [summary-of-deletions](summary-of-deletions.md): the metadata keeps the deletions that a record drops.
- [salvage](salvage.md), [one-salvage](one-salvage.md): the keys of a lost block come from an older copy, with the messages of an assembly.
- [masks-and-late-copies](masks-and-late-copies.md): a deletion only masks, so it proves nothing; a late copy's keys are replayed from quarantine.
- [discarded-data](discarded-data.md): a replica discards only redundant, void or approved data.
- [quarantine-replay](quarantine-replay.md): how a replay knows that a key has not changed.
- [replay-invariant](replay-invariant.md): only evidence settles a lost write.
- [replay-of-transactions](replay-of-transactions.md): a lost transaction is replayed at most once.
- [key-file-formats](key-file-formats.md): `diagnose --keys` refuses an ambiguous line.

## Metadata

- [raft-elections](raft-elections.md): a long timeout, and no wait that is not failure detection.
- [raft-lost-state](raft-lost-state.md), [member-files](member-files.md): how a member detects that it has lost state, and rejoins.
- [online-membership](online-membership.md): members are added, moved and removed while the cluster runs. It replaces [metadata-growth](metadata-growth.md).
- [confirmation](confirmation.md): storage nodes hold and confirm the metadata log.
- [leader-work-follows-changes](leader-work-follows-changes.md): requests and lists are sent once, and decree limits share entries.
- [packed-routes](packed-routes.md): routes are still pushed, at less than a byte for a failover.
- [verdict-on-a-silent-rack](verdict-on-a-silent-rack.md): a few late hosts do not explain the silence of many.
- [lineage](lineage.md): a random stamp identifies each leadership, and so each branch.
- [reconstruction](reconstruction.md), [unheard-nodes](unheard-nodes.md): the rebuild from the held log, and what it proves without some nodes.
- [bounded-state](bounded-state.md): records are pruned, and mark what they have dropped.
- [cluster-definition](cluster-definition.md), [cluster-file](cluster-file.md): one stored definition, and the parser of the file that locates it.
- [cluster-version-4-formats](cluster-version-4-formats.md): one migration for slots, collections, transactions and marks.
- [stop-running-at-version-2](stop-running-at-version-2.md): old data opens, but old protocols no longer run.

## Storage

- [log-layout](log-layout.md), [log-catalog](log-catalog.md): self-describing sectors, and a mirrored list of the log's files.
- [commit-pipeline](commit-pipeline.md): one owner for the watermarks of the log.
- [replay-of-covered-entries](replay-of-covered-entries.md): a start decodes only the entries that no checkpoint covers.
- [torn-sectors](torn-sectors.md): stamps tell a tear at 512 bytes from damage.
- [one-sync-commit](one-sync-commit.md): checksummed blanks let a frame and its copy share one sync.
- [sync-pacing](sync-pacing.md): the rate of log syncs against CPU time and latency.
- [page-cache](page-cache.md): failed syncs and bad sectors, with one recovery for the kernel and its model.
- [table-blocks](table-blocks.md): the table format, its digests and its mirrored index.
- [cached-block-hides-a-loss](cached-block-hides-a-loss.md): a bad block invalidates its file's cached data.
- [checkpoint-interval](checkpoint-interval.md): write amplification against replay time.
- [merge-queue](merge-queue.md): merges are queued, and paced by the write rate.
- [merge-steps](merge-steps.md), [full-disks](full-disks.md): a full node merges in steps, and keeps a reserve for deletes.
- [row-850](bugs/row-850-garbage-shares-the-reserve.md): space that merges will free counts as free.
- [reads-of-full-nodes](reads-of-full-nodes.md): an uncached lookup in about two reads.
- [archive](archive.md): batches, segments and tables in an object store, within a budget of requests.
- [archive-donor](archive-donor.md), [restore-source](restore-source.md): the archive in a recovery, and a recovery with two histories.
- [backup-commands-that-exit-with-0](backup-commands-that-exit-with-0.md): where each claim of `sync`, `verify`, `restore` and `bootstrap` is established.

## Placement and new copies

- [peer-sets](peer-sets.md), [placement-width](placement-width.md): each node belongs to 12 triples; random and wider placements lost.
- [block-transfer](block-transfer.md): one transfer path for checkpoints, catch-up, repair and scrub.
- [rebuild-admission](rebuild-admission.md): the leader admits copies by refused writes per byte.
- [lone-copies](lone-copies.md): the leader keeps the link of a lone source busy, and gives it no other work.
- [io-scheduler](io-scheduler.md): one scheduler for background I/O, which holds a rate only where it can tell a queue from jitter.
- [data-path](data-path.md): the CPU time of a copy, against a program that only copies.
- [rebuild-progress](rebuild-progress.md), [headroom-of-targets](headroom-of-targets.md): copies that stall, and the space that a target keeps free.
- [rebuild-controller](rebuild-controller.md), [rebuild-priority](rebuild-priority.md): a copy takes what live traffic leaves of a measured capacity.
- [rebuild-queues](rebuild-queues.md), [rebuild-on-separate-machines](rebuild-on-separate-machines.md): where live writes wait during a rebuild.
- [background-budget](background-budget.md), [scrub-pacing](scrub-pacing.md): one latency budget for copies, merges and scrubs.

## Requests and clients

- [request-path](request-path.md): one goroutine polls the sockets, runs the node and starts the group commit.
- [write-batching](write-batching.md): a batch interval that follows the load, and why two nodes do not share a connection.
- [write-path](write-path.md), [write-latency](write-latency.md): the CPU time and the latency of a write.
- [commit-cycle](commit-cycle.md), [cycle-period](cycle-period.md): batching under a budget of packets.
- [overload](overload.md): goodput beyond the peak.
- [transport-buffers](transport-buffers.md): idle connections hold no buffer.
- [client-routing](client-routing.md): a route change visits only the calls of its partition.
- [conditional-writes](conditional-writes.md): where a condition is evaluated, and its cost.
- [cluster-clients](cluster-clients.md), [slots-lead-to-primaries](slots-lead-to-primaries.md): how Redis libraries fail over, and reach a primary in one hop.
- [two-resp-ports](two-resp-ports.md): the port, and no guess, tells a cluster client from a standalone one.
- [resp-pipelines](resp-pipelines.md), [late-commands](late-commands.md): order, hot keys, and commands without a deadline.
- [resp-cost](resp-cost.md), [resp-local-keys](resp-local-keys.md): the CPU time of RESP; a node's own keys take no socket.
- [change-feed](change-feed.md): polls of committed entries, a bounded retention, and losses as events.
- [command-table](command-table.md): one table describes every RESP command.
- [export-and-import](export-and-import.md): snapshots, exactly-once batches, and why an import is not ten times as fast as writes.
- [collections-and-transactions](collections-and-transactions.md): how collections are stored, and a transaction is applied once.

## Operation

- [operator-client](operator-client.md): a command asks all members at once.
- [monitoring-port](monitoring-port.md), [request-observation](request-observation.md): metrics without a further port, and one hook for all requests.
- [descriptor-budget](descriptor-budget.md): each use has its share of the file descriptors.
- [tls-handshake](tls-handshake.md): the cheapest mutual handshake, for a mass restart.
- [limited-credentials](limited-credentials.md): a credential carries its own key prefixes.
- [revocation](revocation.md): every process stores a set of revocations that only grows.

## Code and verification

- [independent-tests-of-version-6](independent-tests-of-version-6.md): what non-authors ran against the new mechanisms, their finds and their leads.
- [removal-of-old-gates](removal-of-old-gates.md): only the last release rolls, and one entry migrates earlier metadata.
- [split-of-the-replica](split-of-the-replica.md), [split-of-the-leader](split-of-the-leader.md), [meta-packages](meta-packages.md): each piece of state has one owner.
- [simulation](simulation.md), [simulation-bias](simulation-bias.md): the shipped code under seeded faults, with modelled consensus.
- [spin-model](spin-model.md), [metadata-verification](metadata-verification.md): exhaustive checks within small bounds.
- [damage-sweeps](damage-sweeps.md), [fault-undo-log](fault-undo-log.md): every sector damaged in turn, and power cuts of real processes.
- [history-format](history-format.md), [history-checker](history-checker.md): recording every operation, and checking hot keys.
- [cost-of-the-fixes-of-version-5](cost-of-the-fixes-of-version-5.md): the power event before and after them.
- [reproductions-and-restored-checks](reproductions-and-restored-checks.md): the independent scripts, and the tests that had excused a bug.
- [promises](promises.md), [promises-of-version-5](promises-of-version-5.md), [promise-check](promise-check.md): a check of the binary that shares no code with it.
- [mutations](mutations.md), [ci-lanes-and-shared-mutant-binaries](ci-lanes-and-shared-mutant-binaries.md): a table of removed guards, and CI in lanes.
- [tests-in-simulated-time](tests-in-simulated-time.md): whole servers under `testing/synctest`, and CI without stages.
- [review-of-changed-tests-of-version-6](review-of-changed-tests-of-version-6.md), [row-7001](bugs/row-7001-position-that-only-damage-shows.md): a non-author's verdicts on changed tests, and on one oracle.
- [golden-directories](golden-directories.md): archives of whole clusters from each release.

## Measurement

- [drill-measurement](drill-measurement.md), [local-launcher](local-launcher.md): how the time to writable is measured.
- [long-outage](long-outage.md), [dark-site](dark-site.md): drills of outages that last minutes.
- [full-node-benchmarks](full-node-benchmarks.md): nodes of terabytes on a small disk.
- [separate-machines](separate-machines.md), [dark-site-on-separate-machines](dark-site-on-separate-machines.md): runs on 40 and 400 machines.
- [main-job-on-400-machines](main-job-on-400-machines.md), [main-job-at-full-density](main-job-at-full-density.md): where the time goes, with small partitions and with 10 GB. [main-job-reports](main-job-reports.md) has the full tables.
- [earlier-figures](earlier-figures.md): figures and targets of earlier builds.
