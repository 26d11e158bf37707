// Package archiveread has live nodes read the archive's evidence for the metadata leader.
package archiveread

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/rereplication"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The leader has no access to the object store. Live nodes read the archive's evidence for it.

const (
	// archiveReadsPerNode and maxArchiveReadCount bound the reads that run at once.
	archiveReadsPerNode, maxArchiveReadCount = 8, 1024
	// An unanswered request is repeated after archiveRetryInterval, until archiveReadTimeout.
	archiveRetryInterval, archiveReadTimeout = time.Second, 5 * time.Minute
	// maxArchiveFailureCount reads must fail before the store counts as unreadable, and each live node's if needsEveryReader holds.
	// Otherwise a node's failure for another partition counts too, so that an outage does not have each node read each partition.
	maxArchiveFailureCount = 3
)

// Coordinator schedules the reads.
type Coordinator struct {
	*leadership.View
	nodes      *liveness.Tracker
	partitions *partitions.Table
	operations *operation.Runner
	clock      *clustertime.Keeper
	scheduler  *rereplication.Scheduler

	// IsPending has the partitions whose read is queued or running.
	isPending map[model.PartitionID]bool
	queue     []model.PartitionID
	// requestedAt has the time of the request of each pending read.
	requestedAt map[model.PartitionID]time.Duration
	// nextReader rotates through the sessions.
	nextReader int
	// overtakenServers has the server of each running read that has yet to reply, although another node has found a position.
	overtakenServers map[model.PartitionID]model.NodeID
	// hasLastReadFailed is the outcome of each node's last read, of any partition.
	hasLastReadFailed    map[model.NodeID]bool
	lastSuccessfulReader *model.NodeID
	// nextSealedEndsAt is when the leader repeats its wire.SealedEnds.
	nextSealedEndsAt time.Duration
	mounts           mountMonitor
}

func NewCoordinator(
	view *leadership.View, nodes *liveness.Tracker, partitions *partitions.Table, operations *operation.Runner,
	clock *clustertime.Keeper, scheduler *rereplication.Scheduler,
) *Coordinator {
	return &Coordinator{
		View: view, nodes: nodes, partitions: partitions, operations: operations, clock: clock, scheduler: scheduler,
		isPending: map[model.PartitionID]bool{}, requestedAt: map[model.PartitionID]time.Duration{},
		hasLastReadFailed: map[model.NodeID]bool{}, overtakenServers: map[model.PartitionID]model.NodeID{},
	}
}

func (c *Coordinator) recordOutcome(reader model.NodeID, reply *wire.TaskReply) {
	if c.hasLastReadFailed[reader] = reply.Error != ""; reply.Error == "" {
		c.lastSuccessfulReader = &reader
	}
}

// archiveRead is one running read.
type archiveRead struct {
	task         *wire.Task
	reader       model.NodeID
	deadline     time.Duration
	failureCount int
	// searchDeadline ends the selection of further readers after maxArchiveFailureCount failures, but not the wait for a selected one.
	searchDeadline time.Duration
	// isDirectory is set if a store is a directory, whose content can differ between nodes, or if the nodes reach different buckets.
	isDirectory bool
	// server is the node that serves the partition, or nil.
	server *model.NodeID
	access serverAccess
	probes archiveProbes
	// nodeError is the first error of any reply, which failedNode has sent.
	nodeError  string
	failedNode model.NodeID
	// result combines the replies of answeredNodes, of which matchCount have its position.
	result        wire.TaskReply
	answeredNodes []model.NodeID
	matchCount    int
}

// RequestEvidence has partition planned again with a new answer.
func (c *Coordinator) RequestEvidence(partition model.PartitionID) {
	if !c.isPending[partition] {
		c.isPending[partition], c.queue = true, append(c.queue, partition)
		c.requestedAt[partition] = c.Now()
		c.startArchiveReads()
	}
}

func (c *Coordinator) IsReadPending(partition model.PartitionID) bool {
	return c.isPending[partition]
}

// IsReadOverdue reports whether the read of partition has outlasted the repetition of an approval by the operator's tool.
// Without a live node, the store has not been asked.
func (c *Coordinator) IsReadOverdue(partition model.PartitionID) bool {
	requestedAt, isPending := c.requestedAt[partition]
	return isPending && c.Now()-requestedAt >= 2*operation.StoreTimeout && c.nodes.MayHaveLiveNode()
}

func (c *Coordinator) startArchiveReads() {
	limit := min(archiveReadsPerNode*len(c.nodes.ListSessions()), maxArchiveReadCount)
	for len(c.queue) > 0 && len(c.isPending)-len(c.queue) < limit {
		record := c.GetRecord(c.queue[0])
		c.queue = c.queue[1:]
		read := &archiveRead{
			task: &wire.Task{ID: c.operations.NewReplyID(), Kind: wire.TaskReadArchive, Record: record}, reader: c.takeNextReader(), deadline: c.Now() + archiveReadTimeout,
		}
		// An assembler knows whether the archive has failed to supply what it lists.
		if index := slices.IndexFunc(record.Copies, func(holder model.Copy) bool {
			return holder.Role == model.RoleAssembler && c.nodes.HoldsRole(&holder) && c.nodes.CanStoreEntries(holder.Node)
		}); index >= 0 {
			read.reader = record.Copies[index].Node
		}
		// Only the server's own access repairs or salvages a lost block.
		if server := c.partitions.GetActiveServer(record.Partition); server != nil && (server.Role == model.RolePrimary || c.partitions.HasLostBlocks(record.Partition)) {
			read.reader, read.server = server.Node, new(server.Node)
		}
		read.isDirectory = c.GetDefinition().HasDirectoryStore() || c.hasMismatch()
		c.sendArchiveRead(read)
	}
}

// takeNextReader returns the next live node, or any node if none is live.
func (c *Coordinator) takeNextReader() model.NodeID {
	for range c.nodes.ListSessions() {
		if c.nextReader = (c.nextReader + 1) % len(c.nodes.ListSessions()); c.nodes.ListSessions()[c.nextReader].IsLive() {
			break
		}
	}
	return c.nodes.ListSessions()[c.nextReader].GetNode()
}

func (c *Coordinator) sendArchiveRead(read *archiveRead) {
	var reply *wire.TaskReply
	collect := func(node model.NodeID, message wire.Message) {
		if received, _ := message.(*wire.TaskReply); node == read.reader {
			reply = received
		} else {
			c.handleProbeReply(read, node, received)
		}
	}
	nodes := append([]model.NodeID{read.reader}, read.probes.pendingNodes...)
	getTask := func(model.NodeID) wire.Message { return read.task }
	c.operations.AskNodes(read.task.ID, nodes, getTask, archiveRetryInterval, collect, func(_ []model.NodeID, err error) {
		if err == nil {
			c.handleArchiveReply(read, reply)
		}
	})
}

// handleArchiveReply ends or repeats read. reply is nil after a timeout.
func (c *Coordinator) handleArchiveReply(read *archiveRead, reply *wire.TaskReply) {
	if reply == nil && read.probes.substituteReply != nil {
		read.reader, reply = read.probes.substituteNode, read.probes.substituteReply
	}
	if reply == nil && c.Now() >= read.deadline {
		reply = &wire.TaskReply{Error: "no answer within " + archiveReadTimeout.String()}
	}
	if reply == nil && c.nodes.GetSession(read.reader).IsLive() {
		c.selectProbedNodes(read)
		c.sendArchiveRead(read)
		return
	}
	if reply != nil {
		read.addReply(reply, c.Now())
		c.recordOutcome(read.reader, reply)
	}
	if reader, isFound := c.selectNextReader(read); isFound {
		read.reader, read.probes = reader, archiveProbes{}
		c.sendArchiveRead(read)
		return
	}
	record := read.task.Record
	state := c.partitions.GetEntry(record.Partition)
	// The position of another branch would hide the decrees of record from the loss report.
	if archived := read.result.Record; archived != nil && !c.State.Contains(archived.Revision) {
		read.result = wire.TaskReply{Error: archive.ErrForked.Error()}
	}
	state.SetArchiveAnswer(record, &read.result, c.Now())
	c.completeArchiveAnswer(read)
	c.scheduler.RaiseSize(record.Partition, read.result.CheckpointSize)
	delete(c.isPending, record.Partition)
	delete(c.requestedAt, record.Partition)
	c.partitions.MarkDirty(record.Partition)
	c.startArchiveReads()
}

// GetAnswer returns the result of the last read for record, or nil. It may have expired.
func (c *Coordinator) GetAnswer(record *model.Record) *planner.ArchiveAnswer {
	return c.partitions.GetEntry(record.Partition).GetArchiveAnswer(record)
}
