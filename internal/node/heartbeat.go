package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// leaseState is a node's session with the metadata leader.
type leaseState struct {
	// witnessedSeals accompanies the next heartbeat.
	witnessedSeals []wire.WitnessedSeal
	// applied is the revision of the newest Assignment that the run has applied.
	applied model.Revision
	// lastUnconfirmed is that of the newest unconfirmed one.
	lastUnconfirmed model.Revision
	// sequence is the last renewal requested. sentAt holds the send times of the newest ones, by sequence.
	sequence uint64
	sentAt   [64]time.Duration
	// sentWallTimes is sentAt by the wall clock, and wallExpiry is expiresAt by it, in Unix nanoseconds.
	sentWallTimes [64]int64
	wallExpiry    int64
	// renewed is the newest renewed heartbeat, or 0. The periods that it granted start at renewedAt, and end at expiresAt and isolatedAt.
	renewed                          uint64
	renewedAt, expiresAt, isolatedAt time.Duration

	nextHeartbeatAt, nextProgressAt time.Duration
	nonce                           uint64
	// reportDue is set when the leader awaits a heartbeat.
	reportDue bool
	// resume is set when an Assignment may have been lost.
	resume       bool
	diskUnusable bool
	// savedProgress holds the last progress reported for each partition.
	savedProgress map[model.PartitionID]wire.Progress
	donations     donationReport
	requests      requestFilter
	// nodeListsID is the wire.Assignment.NodeListsID of the lists that the node has.
	nodeListsID uint64
}

// HasLease reports whether the node may serve reads without asking its backups. The lease must hold on both clocks, because a
// hypervisor can stop the monotonic one and set the wall clock when the machine resumes.
func (n *Node) HasLease() bool {
	return n.lease.renewed != 0 && n.driver.Now() < n.lease.expiresAt && n.driver.GetWallTime() < n.lease.wallExpiry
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
		n.lease.requests.reset()
		n.sendHeartbeat(n.driver.Now())
		n.repeatCommitReports()
	}
}

// HandleMetaMessage handles a message from the metadata leader.
func (n *Node) HandleMetaMessage(message wire.Message) {
	if reply, isRegistered := message.(*wire.Registered); isRegistered && !n.exited && (reply.Refusal != "" || !n.isEpochRefused(reply.Epoch)) {
		n.handleRegistered(reply)
	}
	if task, isTask := message.(*wire.Task); isTask && task.Kind == wire.TaskDumpRecords && task.Name == wire.DumpWithLineage && !n.exited {
		n.syncServiceEpoch(task.Epoch, func() { n.driver.SendMeta(&wire.TaskReply{ID: task.ID, Done: true, Dump: n.createDump()}) })
		return
	}
	if task, isTask := message.(*wire.Task); isTask && !n.exited && n.answerLineageTask(task) {
		return
	}
	if task, isTask := message.(*wire.Task); isTask && task.Kind == wire.TaskReportContents && !n.exited {
		n.reportContents(task.ID)
		return
	}
	if task, isTask := message.(*wire.Task); isTask && task.Kind == wire.TaskFindArchive && !n.exited {
		n.reportEarlierArchive(task)
		return
	}
	if request, isHold := message.(*wire.HoldRequest); isHold && !n.exited {
		n.handleHoldRequest(request)
	}
	if request, isRead := message.(*wire.HeldLogRequest); isRead && !n.exited {
		n.heldLog.HandleReadRequest(request)
	}
	if !n.isActive() {
		return
	}
	switch message := message.(type) {
	case *wire.Assignment:
		n.handleAssignment(message)
	case *wire.Fence:
		// Only the lineage of its epoch shows which copies and promises are foreign.
		if message.Epoch == n.lineage.Get().GetEpoch() && !n.isEpochRefused(message.Epoch) {
			n.handleFence(message)
		}
	case *wire.MarkSurvey:
		n.handleMarkSurvey(message)
	case *wire.Task:
		n.handleTask(message)
	case *wire.SealedEnds:
		n.handleSealedEnds(message)
	case *wire.DeletionReply:
		n.getOrEmptyReplica(message.Query.Partition).GetDeletions().HandleReply(message)
	case *wire.VerifyTables:
		n.getTableVerifier().RequestPartitions(message.Partitions, message.IsUrgent, message.LookupID)
	}
}

func (n *Node) handleAssignment(assignment *wire.Assignment) {
	lease := &n.lease
	if assignment.Run != n.identity.current.Run {
		return
	}
	if n.isEpochRefused(assignment.Revision.Epoch) {
		return
	}
	lease.reportDue, lease.nonce = lease.reportDue || assignment.Probe, assignment.Nonce
	n.applyHealthCheck(assignment.Health)
	n.updateDeferral(assignment.IsMassRecovery)
	if assignment.After > lease.applied.Index {
		lease.reportDue, lease.resume = true, true
		return
	}
	if !lease.applied.IsAfter(assignment.Revision) {
		if assignment.OmitsNodeLists && assignment.NodeListsID != lease.nodeListsID || !n.followLineage(assignment) {
			lease.reportDue, lease.resume = true, true
			return
		}
		if n.adoptDefinition(assignment.Definition) {
			lease.nextHeartbeatAt, lease.nextProgressAt = 0, 0 // Their intervals may have changed.
			n.writeIdentity(func() {})
		}
		n.time.applyProvisionalTime(assignment.Time, n.driver.Now())
		for _, address := range assignment.Nodes {
			n.driver.SetPeer(address)
		}
		n.archive.racks.noteAddresses(assignment.Nodes, n.options.Address.Rack)
		n.applyConfirmation(assignment)
		for _, record := range assignment.Records {
			n.applyRecordLazily(record)
		}
		if !assignment.OmitsNodeLists {
			n.env.FullNodes, n.env.LoneFullNodes = assignment.FullNodes, assignment.LoneFullNodes
			n.env.DownNodes, lease.nodeListsID = assignment.ListDownNodes(), assignment.NodeListsID
		}
		if assignment.Revision.Epoch != lease.applied.Epoch {
			lease.requests.reset() // A new service epoch starts a new leadership on the same connection.
		}
		previous := n.budget.assigned
		n.marks.ApplyHolders(assignment.Marks.Holders)
		n.heldMarks.ApplyAssignment(&assignment.Marks)
		lease.applied, n.budget.assigned = assignment.Revision, assignment.Budget
		defer n.applyCommittedTime(assignment.Time.Committed) // The requests that it releases need the renewal.
		if previous.Paused != assignment.Budget.Paused || previous.FixedRate != assignment.Budget.FixedRate {
			n.tickBudget() // Until the next tick, new copies would run at the former rate.
		}
	}
	// The run has applied the renewal's revision, so the renewal counts, from the heartbeat's send time.
	if sequence := assignment.Renewal; sequence > lease.renewed && lease.sequence-sequence < uint64(len(lease.sentAt)) {
		sentAt := lease.sentAt[sequence%uint64(len(lease.sentAt))]
		lease.renewed, lease.expiresAt, lease.isolatedAt = sequence, sentAt+assignment.Lease, sentAt+assignment.IsolationTimeout
		lease.renewedAt, lease.wallExpiry = sentAt, lease.sentWallTimes[sequence%uint64(len(lease.sentAt))]+int64(assignment.Lease)
		n.applyCurrentTime(assignment.Time, sentAt)
	}
}

func (n *Node) applyRecord(record *model.Record) {
	if len(record.Seals) == 0 {
		return
	}
	r := n.getOrCreateReplica(record.Partition)
	if !n.admitRecord(r, record) {
		return
	}
	previousRole, previous := r.GetRole(), r.GetRecord()
	n.witnessSeals(r, record)
	r.ApplyRecord(record)
	n.health.probes.arePartnersKnown = false
	if role := r.GetRole(); role.IsServer() && (role != previousRole || len(record.WriteSet) > len(previous.WriteSet)) {
		n.env.Tables.RecheckLostBlocks(record.Partition, r.GetManifest())
	}
	switch role := r.GetRole(); {
	case record.FindCopy(n.env.Node) == nil && previousRole == model.RoleRetired:
		delete(n.byPartition, record.Partition)
		n.replicas = slices.DeleteFunc(n.replicas, func(other *replica.Replica) bool { return other == r })
	case role != previousRole && (role == model.RoleAssembler || role == model.RoleLearner || previousRole == model.RoleNone && role.IsMember()):
		n.scheduleScrub(r)
	}
	// The leader need not wait out this run's lease once it knows that the run has applied the record.
	if slices.ContainsFunc(record.LeaseHolders, func(holder model.LeaseHolder) bool { return holder.Run == n.identity.current.Run }) {
		n.lease.reportDue = true
	}
}

func (n *Node) handleFence(fence *wire.Fence) {
	if fence.Run != n.identity.current.Run {
		return
	}
	if len(fence.ProbedPeers) > 0 {
		n.startLinkCheck(fence)
		return
	}
	isDurable := true
	for _, item := range fence.Items {
		if item.Ballot != 0 {
			r := n.getOrCreateReplica(item.Partition)
			r.Fence(item.Ballot)
			isDurable = isDurable && r.IsEvidenceDurable()
		}
	}
	sendEvidence := func() {
		reply := &wire.FenceReply{Run: fence.Run, Survey: fence.Survey, Evidence: make([]model.Evidence, len(fence.Items))}
		member := model.Member{Node: n.env.Node, Generation: n.identity.current.Generation}
		for index, item := range fence.Items {
			r := n.getOrEmptyReplica(item.Partition)
			if reply.Evidence[index] = r.GetEvidence(item.Epoch, member); item.Ballot != 0 && r.HasEntriesInFlight() {
				n.repeatEvidence(item)
			}
			if held := n.byPartition[item.Partition]; held != nil {
				reply.Evidence[index].Promised = held.GetPromised() // A foreign copy shows nothing else.
			}
			if fence.Survey != 0 {
				n.addTableVerification(&reply.Evidence[index], r)
			}
			reply.HasUnreadFiles = reply.HasUnreadFiles || fence.Survey != 0 && r.HasUnreadFiles()
		}
		limitEvidenceSize(reply.Evidence)
		n.driver.SendMeta(reply)
	}
	// Evidence covers what is durable, so it waits for the entries in flight, unless the log cannot store them.
	if isDurable || n.log.isOutOfSpace || n.isDiskStalled() {
		sendEvidence()
	} else {
		n.runWhenDurable(sendEvidence)
	}
}

// evidenceRepeatInterval is the period at which a node checks whether the entries that its evidence lacked are prepared.
const evidenceRepeatInterval = 500 * time.Millisecond

// repeatEvidence answers item again once its replica has prepared every entry. The first answer lacked those that awaited
// a stalled disk or a mark holder, and they may be the last copy of a sealed history.
func (n *Node) repeatEvidence(item wire.FenceItem) {
	replicaHost{n}.RunAfter(evidenceRepeatInterval, func() {
		switch r := n.byPartition[item.Partition]; {
		case r == nil || r.GetRole() != model.RoleNone || r.GetPromised() > item.Ballot || !n.isActive():
		case r.HasEntriesInFlight():
			n.repeatEvidence(item)
		default:
			n.handleFence(&wire.Fence{Run: n.identity.current.Run, Items: []wire.FenceItem{item}})
		}
	})
}

func (n *Node) tickHeartbeat(now time.Duration) {
	if now >= n.lease.nextHeartbeatAt {
		n.sendHeartbeat(now)
	} else if n.lease.diskUnusable != n.isDiskUnusable() {
		n.lease.reportDue = true
	}
}

// sendHeartbeat asks for a renewal, and has the open change requests that the leader lacks.
func (n *Node) sendHeartbeat(now time.Duration) {
	lease := &n.lease
	lease.sequence++
	lease.sentAt[lease.sequence%uint64(len(lease.sentAt))] = now
	lease.sentWallTimes[lease.sequence%uint64(len(lease.sentAt))] = n.driver.GetWallTime()
	lease.nextHeartbeatAt = now + model.GetHeartbeatInterval(n.options.Settings.Lease) - TickInterval/2
	if n.HasSpace() {
		n.appendLazily(n.saveRevision)
	}
	heartbeat := n.newHeartbeat()
	heartbeat.Changes = n.collectChanges(n.replicas, true)
	heartbeat.Sequence, heartbeat.Rebuild, heartbeat.Health = lease.sequence, n.newRebuildReport(now), n.takeHealthReport(now)
	heartbeat.Donations = n.collectDonations()
	if now >= lease.nextProgressAt {
		lease.nextProgressAt = now + n.options.Settings.ProgressInterval
		heartbeat.Progress = n.collectProgress()
	}
	n.driver.SendMeta(heartbeat)
}

func (n *Node) newHeartbeat() *wire.Heartbeat {
	heartbeat := &wire.Heartbeat{
		Run: n.identity.current.Run, Renewed: n.lease.renewed, Nonce: n.lease.nonce,
		Applied: n.lease.applied, Resume: n.lease.resume, Stats: n.getStats(), Origin: n.identity.current.Definition.GetOrigin(),
	}
	heartbeat.Marks, heartbeat.Time, heartbeat.Disk = n.takeMarkReport(), n.newTimeReport(), n.getDiskRevisions()
	heartbeat.HasLostHeldData = n.heldLog.GetSummary().Loss != ""
	n.lease.diskUnusable, n.lease.resume = heartbeat.Stats.DiskUnusable, false
	return heartbeat
}

// collectChanges returns the open change requests of replicas. If omitsSent is set, it omits those that the leader has.
func (n *Node) collectChanges(replicas []*replica.Replica, omitsSent bool) (changes []wire.ChangeRequest) {
	lease := &n.lease
	for _, r := range replicas {
		start := len(changes)
		switch changes = r.AppendChanges(changes); {
		case len(changes) == start:
			lease.requests.noteNone(r.GetPartition())
		case !omitsSent:
			lease.requests.noteSent(r.GetRecord(), changes[start:], lease.sequence)
		case !lease.requests.takeIfDue(r.GetRecord(), changes[start:], lease.sequence, lease.renewed):
			changes = changes[:start]
		}
	}
	return changes
}

// collectProgress returns the primaries' committed points that changed since they were last reported.
func (n *Node) collectProgress() (changed []wire.Progress) {
	if n.lease.savedProgress == nil {
		n.lease.savedProgress = make(map[model.PartitionID]wire.Progress)
	}
	for _, r := range n.replicas {
		if progress := r.GetProgress(); r.GetRole() == model.RolePrimary && n.lease.savedProgress[progress.Partition] != progress {
			n.lease.savedProgress[progress.Partition] = progress
			changed = append(changed, progress)
		}
	}
	return changed
}

// flushChanges sends the change requests that the last batch of events produced.
func (n *Node) flushChanges() {
	if n.isActive() && (n.lease.reportDue || len(n.changeQueue) > 0) {
		heartbeat := n.newHeartbeat()
		heartbeat.Changes = n.collectChanges(n.changeQueue, false)
		n.driver.SendMeta(heartbeat)
	}
	for _, r := range n.changeQueue {
		r.QueueFlags &^= queuedForChanges
	}
	n.changeQueue, n.lease.reportDue = n.changeQueue[:0], false
}
