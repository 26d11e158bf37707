// Package node is the state machine of a storage node: its replicas, their shared log, its identity and
// its lease.
//
// It has no goroutine or clock of its own. A driver (a real process, or the simulation) calls its methods
// from one event loop, and calls Flush after each batch of events.
package node

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/node/lineagelog"
	"github.com/pinecrest-freight/salvor/internal/node/marks"
	"github.com/pinecrest-freight/salvor/internal/node/outbox"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/node/traffic"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// TickInterval is the period at which a driver calls Tick.
const TickInterval = 100 * time.Millisecond

// Driver is a node's access to time, threads and the network. No method blocks or calls back into the node.
// A Send method may lose its message, and has encoded it when it returns.
type Driver interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work, done func())
	// RunAfter runs callback on the event loop after delay.
	RunAfter(delay time.Duration, callback func())
	// RequestSync makes the driver call SyncLog until it reports no more work, and HandleSynced with each result.
	RequestSync()

	// SetPeer announces a node's address.
	SetPeer(address wire.NodeAddress)
	SendLive(to model.NodeID, message wire.Message)
	SendBulk(to model.NodeID, message wire.Message)
	SendMeta(message wire.Message)
	SendClient(connection uint64, message wire.Message)
	// IsCongested reports whether a client reads its responses too slowly to be sent more values.
	IsCongested(connection uint64) bool

	// Exit ends the run: err is nil after Stop, and otherwise the failure that takes the node out of service.
	Exit(err error)
}

// Options configures one run of a node.
type Options struct {
	ClusterID string
	// PartitionCount must be the cluster's. Settings and Address.Node apply only until the node has a definition.
	PartitionCount int
	Settings       config.Settings
	Address        wire.NodeAddress
	Zone, HostName string
	// ClusterClientPort is config.Node.ClusterClientPort.
	ClusterClientPort uint16
	FS                vfs.FS
	HighWaterMark     HighWaterMark
	Archive           ArchiveAccess
	// Traffic, unless nil, gets each answered request.
	Traffic *traffic.Recorder
	// NewRun is the random identifier of this run.
	NewRun model.RunID
	// TrustFsync declares that the disk never loses a synced write.
	TrustFsync bool
	// StartThreadCount above 1 lets Start use goroutines, so the order of its reads varies.
	StartThreadCount int
	// AutoCacheSize is the size in bytes that cache_size=auto selects.
	AutoCacheSize int64
	// TableFileCount bounds the descriptors of the tables. 0 selects the default.
	TableFileCount int
	// TableBlockSize and TableStepSize are 0 for the defaults.
	TableBlockSize int
	TableStepSize  int64
	// WritesTableFormat1 is table.Options.WritesFormat1.
	WritesTableFormat1 bool
	Logger             *slog.Logger
	// SharesHost is set if the cluster file puts other nodes on the same machine.
	SharesHost bool
	// TakeLiveByteCounts, if not nil, returns the bytes received and sent since its last call, other than table blocks.
	TakeLiveByteCounts func() (inbound, outbound int64)
	// OnDefinition, if not nil, receives the definition at the registration and after each change.
	OnDefinition func(*model.Definition)
}

// Node is one run of a storage node.
type Node struct {
	driver  Driver
	options Options
	env     replica.Environment
	store   *table.Store

	// replicas is sorted by partition.
	replicas    []*replica.Replica
	byPartition map[model.PartitionID]*replica.Replica
	// These list the replicas with queuedForFlush, queuedForChanges and queuedForRelease.
	flushQueue, changeQueue, releaseQueue []*replica.Replica

	log        logState
	pipeline   *commit.Pipeline
	identity   identityState
	lineage    lineagelog.Log
	lease      leaseState
	time       timeState
	outboxes   *outbox.Set
	links      linkLimits
	health     healthState
	clients    clientState
	quarantine quarantineState
	tasks      taskState
	budget     budgetState
	reserve    reserveState
	files      fileState
	deferral   deferralState
	archive    archiveState
	feed       feedState
	marks      *marks.Sender
	heldMarks  *marks.Store
	commits    commitReporter
	heldLog    heldLogState

	// entryBytesCopied counts the entries received for assembly and catch-up.
	entryBytesCopied int64
	alarms           []string
	writeLatency     runningMedian
	// stopDeadline is nonzero once Stop has been called.
	stopDeadline time.Duration
	exited       bool
}

// Bits of replica.Replica.QueueFlags.
const (
	queuedForFlush = 1 << iota
	queuedForChanges
	queuedForRelease
	queuedForCommitReport
)

// Close releases the node's files. The driver calls it after Exit, once no work is running.
func (n *Node) Close() error {
	return cmp.Or(n.log.Close(), n.store.Close())
}

// GetReplica returns the node's copy of partition, or nil.
func (n *Node) GetReplica(partition model.PartitionID) *replica.Replica {
	return n.byPartition[partition]
}

func (n *Node) getOrCreateReplica(partition model.PartitionID) *replica.Replica {
	found := n.byPartition[partition]
	if found == nil {
		found = replica.New(&n.env, partition)
		index, _ := slices.BinarySearchFunc(n.replicas, partition, func(r *replica.Replica, target model.PartitionID) int {
			return cmp.Compare(r.GetPartition(), target)
		})
		n.replicas, n.byPartition[partition] = slices.Insert(n.replicas, index, found), found
	}
	return found
}

// HandlePeerMessage handles a message from another node.
func (n *Node) HandlePeerMessage(from model.NodeID, message wire.Message) {
	if !n.isActive() {
		return
	}
	n.noteLinkMessage(from, message)
	if batch, isReplication := message.(*wire.Replication); isReplication {
		n.handleReplication(from, batch)
	} else if probe, isProbe := message.(*wire.PeerProbe); isProbe {
		n.handleProbe(from, probe)
	} else if ping, isPing := message.(*wire.HolderPing); isPing {
		n.handleHolderPing(from, ping)
	} else if progress, isProgress := message.(*wire.ArchiveProgress); isProgress {
		n.handleArchiveProgress(from, progress)
	} else {
		n.env.Tables.HandleMessage(from, message)
	}
}

func (n *Node) handleReplication(from model.NodeID, batch *wire.Replication) {
	for _, latency := range batch.Latencies {
		n.env.Tables.Scheduler.AddWriteLatency(time.Duration(latency))
	}
	n.handleMarkExchange(from, &batch.Marks)
	for index := range batch.Prepares {
		if r := n.byPartition[batch.Prepares[index].Partition]; r != nil {
			r.HandlePrepare(from, batch.Run, &batch.Prepares[index])
		}
	}
	if len(n.health.probes.pending) > 0 && showsProgress(batch) {
		n.health.probes.endSilence(from, n.driver.Now())
	}
	for index := range batch.Acks {
		if r := n.byPartition[batch.Acks[index].Partition]; r != nil {
			r.HandleAck(from, batch.Run, &batch.Acks[index])
		}
	}
	for index := range batch.EntryRequests {
		request := &batch.EntryRequests[index]
		n.getOrEmptyReplica(request.Partition).HandleEntryRequest(from, request)
	}
	for index := range batch.EntryReplies {
		if r := n.byPartition[batch.EntryReplies[index].Partition]; r != nil {
			r.HandleEntryReply(from, &batch.EntryReplies[index])
		}
	}
}

// getOrEmptyReplica returns the node's copy of partition, or an empty one that the node does not keep. A foreign copy
// counts as empty.
func (n *Node) getOrEmptyReplica(partition model.PartitionID) *replica.Replica {
	if found := n.byPartition[partition]; found != nil && !n.isOutsideLineage(found) {
		return found
	}
	return replica.New(&n.env, partition)
}

// HandlePeerFailure reports that the live connection to peer broke.
func (n *Node) HandlePeerFailure(peer model.NodeID) {
	n.marks.HandlePeerFailure(peer)
	n.resetLinkLimit(peer)
	for _, r := range n.replicas {
		r.HandlePeerFailure(peer)
	}
}

// isActive reports whether the run is registered and has not left the cluster.
func (n *Node) isActive() bool { return n.identity.phase == phaseRegistered && !n.exited }

// Tick drives every timeout.
func (n *Node) Tick() {
	now := n.driver.Now()
	n.sendRegistration()
	n.tickDeferral(now)
	n.tickCommit()
	if n.isActive() {
		n.env.TickCount++
		n.env.MemoryShare = int(n.options.Settings.MemoryTableSize) / max(len(n.replicas), 1)
		for _, r := range n.replicas {
			r.Tick(now)
			if query := r.GetDeletions().TakeQuery(now); query != nil {
				n.driver.SendMeta(query)
			}
		}
		n.tickMarks()
		n.tickBudget()
		n.env.Tables.Tick()
		n.tickHealth(now)
		n.links.updateLimited(now)
		n.releaseTimeWaiters()
		n.tickHeartbeat(now)
		n.limitMemory()
		n.maintainLog(now)
		n.writeQuarantine()
		n.tickNotices()
		n.tickArchive()
		n.tickFeed(now)
		n.tickTasks(now)
		n.tickFiles(now)
		if !n.DefersMaintenance() {
			n.heldLog.Tick(now, n.mayHoldLog())
		}
		n.reportFormerCopies(now)
	}
}

// Flush sends what the last batch of events produced, one message for each peer and client.
func (n *Node) Flush() {
	if n.exited {
		return
	}
	n.advanceStop()
	n.updateBudgetIfDue()
	n.env.ScheduleTransactions()
	for _, r := range n.flushQueue {
		r.QueueFlags &^= queuedForFlush
		r.Flush()
	}
	n.flushQueue = n.flushQueue[:0]
	n.flushCommitReport()
	n.pipeline.Flush(n.driver.Now())
	n.clients.Flush()
	n.flushChanges()
	n.outboxes.Flush()
	n.probeLimitedLinks()
}

// exitRun ends the run. An err other than nil takes the node out of service.
func (n *Node) exitRun(err error) {
	if !n.exited {
		n.exited = true
		if err != nil {
			n.driver.SendMeta(&wire.ExitReport{Run: n.identity.current.Run, Error: err.Error()})
		}
		n.driver.Exit(err)
	}
}

// replicaHost implements replica.Host, component.Runtime, kv.Clock and transfer.Host.
type replicaHost struct{ *Node }

func (h replicaHost) Now() time.Duration   { return h.driver.Now() }
func (h replicaHost) Go(work, done func()) { h.driver.Go(work, done) }

func (h replicaHost) CountCopied(bytes int64) { h.entryBytesCopied += bytes }

func (h replicaHost) SendBulk(to model.NodeID, message wire.Message) { h.driver.SendBulk(to, message) }

func (h replicaHost) ScheduleFlush(r *replica.Replica) {
	enqueueReplica(&h.flushQueue, r, queuedForFlush)
}

func (h replicaHost) ScheduleChanges(r *replica.Replica) {
	enqueueReplica(&h.changeQueue, r, queuedForChanges)
}

// enqueueReplica adds r to queue, unless flag shows that it is there.
func enqueueReplica(queue *[]*replica.Replica, r *replica.Replica, flag uint8) {
	if r.QueueFlags&flag == 0 {
		r.QueueFlags |= flag
		*queue = append(*queue, r)
	}
}

func (h replicaHost) GetHolders(partition model.PartitionID) (holders []model.NodeID) {
	if r := h.byPartition[partition]; r != nil && r.GetRecord() != nil {
		for _, holder := range r.GetRecord().Copies {
			if holder.Node != h.env.Node {
				holders = append(holders, holder.Node)
			}
		}
	}
	return holders
}

var (
	_ replica.Host  = replicaHost{}
	_ transfer.Host = replicaHost{}
)
