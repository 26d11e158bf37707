package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/replica"
)

// heartbeatsPerLease is the number of renewals that a node asks for within one lease.
const heartbeatsPerLease = 5

// leaseState is a node's session with the metadata leader.
type leaseState struct {
	// applied is the revision of the newest Assignment that the run has applied.
	applied proto.Revision
	// sequence is the last renewal requested. sentAt holds the send times of the newest ones, by sequence.
	sequence uint64
	sentAt   [64]time.Duration
	// renewed is the newest renewed heartbeat, or 0. The periods that it granted end at expiresAt and isolatedAt.
	renewed               uint64
	expiresAt, isolatedAt time.Duration

	nextHeartbeatAt, nextProgressAt time.Duration
	nonce                           uint64
	// reportDue is set when the leader awaits a heartbeat.
	reportDue bool
	// resume is set when an Assignment may have been lost.
	resume       bool
	diskUnusable bool
	// savedProgress holds the last progress reported for each partition.
	savedProgress map[proto.PartitionID]proto.Progress
}

// HasLease reports whether the node may serve reads without asking its backups.
func (n *Node) HasLease() bool {
	return n.lease.renewed != 0 && n.driver.Now() < n.lease.expiresAt
}

// IsIsolated reports whether the node refuses all client requests for lack of a renewal.
func (n *Node) IsIsolated() bool {
	return n.lease.renewed == 0 || n.driver.Now() >= n.lease.isolatedAt
}

// HandleMetaConnected reports a new connection to a metadata member.
func (n *Node) HandleMetaConnected() {
	n.sendRegistration()
	if n.isActive() {
		clear(n.lease.savedProgress)
		clear(n.budget.reportedSizes)
		n.budget.measureAt = 0
		n.lease.resume = true
		n.sendHeartbeat(n.driver.Now())
	}
}

// HandleMetaMessage handles a message from the metadata leader.
func (n *Node) HandleMetaMessage(message proto.Message) {
	if reply, isRegistered := message.(*proto.Registered); isRegistered && !n.exited {
		n.handleRegistered(reply)
	}
	if task, isTask := message.(*proto.Task); isTask && task.Kind == proto.TaskDumpRecords && !n.exited {
		n.driver.SendMeta(&proto.TaskReply{ID: task.ID, Done: true, Dump: n.dumpRecords()})
		return
	}
	if !n.isActive() {
		return
	}
	switch message := message.(type) {
	case *proto.Assignment:
		n.handleAssignment(message)
	case *proto.Fence:
		n.handleFence(message)
	case *proto.Task:
		n.handleTask(message)
	}
}

func (n *Node) handleAssignment(assignment *proto.Assignment) {
	lease := &n.lease
	if assignment.Run != n.identity.current.Run {
		return
	}
	lease.reportDue, lease.nonce = lease.reportDue || assignment.Probe, assignment.Nonce
	if assignment.After > lease.applied.Index {
		lease.reportDue, lease.resume = true, true
		return
	}
	if !lease.applied.IsAfter(assignment.Revision) {
		if n.adoptDefinition(assignment.Definition) {
			lease.nextHeartbeatAt, lease.nextProgressAt = 0, 0 // Their intervals may have changed.
			n.writeIdentity(func() {})
		}
		for _, address := range assignment.Nodes {
			n.driver.SetPeer(address)
		}
		for _, record := range assignment.Records {
			n.applyRecord(record)
		}
		lease.applied, n.budget.assigned = assignment.Revision, assignment.Budget
	}
	// The run has applied the renewal's revision, so the renewal counts, from the heartbeat's send time.
	if sequence := assignment.Renewal; sequence > lease.renewed && lease.sequence-sequence < uint64(len(lease.sentAt)) {
		sentAt := lease.sentAt[sequence%uint64(len(lease.sentAt))]
		lease.renewed, lease.expiresAt, lease.isolatedAt = sequence, sentAt+assignment.Lease, sentAt+assignment.IsolationTimeout
	}
}

func (n *Node) applyRecord(record *proto.Record) {
	if record == nil || len(record.Seals) == 0 {
		return
	}
	r := n.getOrCreateReplica(record.Partition)
	previousRole := r.GetRole()
	r.ApplyRecord(record)
	switch role := r.GetRole(); {
	case record.FindCopy(n.env.Node) == nil && previousRole == proto.RoleRetired:
		delete(n.byPartition, record.Partition)
		n.replicas = slices.DeleteFunc(n.replicas, func(other *replica.Replica) bool { return other == r })
	case role != previousRole && (role == proto.RoleAssembler || role == proto.RoleLearner):
		n.scheduleScrub(r)
	}
	// The leader need not wait out this run's lease once it knows that the run has applied the record.
	if slices.ContainsFunc(record.LeaseHolders, func(holder proto.LeaseHolder) bool { return holder.Run == n.identity.current.Run }) {
		n.lease.reportDue = true
	}
}

func (n *Node) handleFence(fence *proto.Fence) {
	if fence.Run != n.identity.current.Run {
		return
	}
	for _, item := range fence.Items {
		if item.Ballot != 0 {
			n.getOrCreateReplica(item.Partition).Fence(item.Ballot)
		}
	}
	sendEvidence := func() {
		reply := &proto.FenceReply{Run: fence.Run, Survey: fence.Survey, Evidence: make([]proto.Evidence, len(fence.Items))}
		member := proto.Member{Node: n.env.Node, Generation: n.identity.current.Generation}
		for index, item := range fence.Items {
			reply.Evidence[index] = n.getOrEmptyReplica(item.Partition).GetEvidence(item.Epoch, member)
		}
		n.driver.SendMeta(reply)
	}
	// A log that is stalled or has no space cannot store the promise. It then holds for this run, and a later run has no role
	// until a new epoch grants one, which voids this evidence.
	if fence.Survey != 0 || n.log.isOutOfSpace || n.isDiskStalled() {
		sendEvidence()
	} else {
		n.runWhenDurable(sendEvidence)
	}
}

func (n *Node) tickHeartbeat(now time.Duration) {
	if now >= n.lease.nextHeartbeatAt {
		n.sendHeartbeat(now)
	} else if n.lease.diskUnusable != n.isDiskUnusable() {
		n.lease.reportDue = true
	}
}

// sendHeartbeat asks for a renewal, and repeats every open change request.
func (n *Node) sendHeartbeat(now time.Duration) {
	lease := &n.lease
	lease.sequence++
	lease.sentAt[lease.sequence%uint64(len(lease.sentAt))] = now
	lease.nextHeartbeatAt = now + n.options.Settings.Lease/heartbeatsPerLease - TickInterval/2
	if n.HasSpace() {
		n.saveRevision()
	}
	heartbeat := n.newHeartbeat(n.replicas)
	heartbeat.Sequence, heartbeat.Rebuild = lease.sequence, n.newRebuildReport(now)
	if now >= lease.nextProgressAt {
		lease.nextProgressAt = now + n.options.Settings.ProgressInterval
		heartbeat.Progress = n.collectProgress()
	}
	n.driver.SendMeta(heartbeat)
}

func (n *Node) newHeartbeat(replicas []*replica.Replica) *proto.Heartbeat {
	heartbeat := &proto.Heartbeat{
		Run: n.identity.current.Run, Renewed: n.lease.renewed, Nonce: n.lease.nonce,
		Applied: n.lease.applied, Resume: n.lease.resume, Stats: n.getStats(), Origin: n.identity.current.Definition.GetOrigin(),
	}
	for _, r := range replicas {
		heartbeat.Changes = r.AppendChanges(heartbeat.Changes)
	}
	n.lease.diskUnusable, n.lease.resume = heartbeat.Stats.DiskUnusable, false
	return heartbeat
}

// collectProgress returns the primaries' committed points that changed since they were last reported.
func (n *Node) collectProgress() (changed []proto.Progress) {
	if n.lease.savedProgress == nil {
		n.lease.savedProgress = make(map[proto.PartitionID]proto.Progress)
	}
	for _, r := range n.replicas {
		if progress := r.GetProgress(); r.GetRole() == proto.RolePrimary && n.lease.savedProgress[progress.Partition] != progress {
			n.lease.savedProgress[progress.Partition] = progress
			changed = append(changed, progress)
		}
	}
	return changed
}

// flushChanges sends the change requests that the last batch of events produced.
func (n *Node) flushChanges() {
	if n.isActive() && (n.lease.reportDue || len(n.changeQueue) > 0) {
		n.driver.SendMeta(n.newHeartbeat(n.changeQueue))
	}
	for _, r := range n.changeQueue {
		r.Marks &^= markChanges
	}
	n.changeQueue, n.lease.reportDue = n.changeQueue[:0], false
}
