package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// disconnectTimeout is how long a node may be without a connection before it counts as dead.
	disconnectTimeout = 50 * time.Millisecond
	// stallThreshold is a gap between ticks that shows the leader itself to have been stalled.
	stallThreshold = 200 * time.Millisecond
	// maxUnreceivedRenewals is the number of renewals after which the heartbeats of a node
	// that has received none of them stop counting as life.
	maxUnreceivedRenewals = 5
)

// session is the leader's view of one node's registered run.
type session struct {
	node model.NodeID
	// partitions lists, in order, the partitions that have a copy on the node.
	partitions []model.PartitionID

	health nodeHealth
	// heardAt is the time of the last message. Without another, the run is down from expiresAt.
	heardAt, expiresAt time.Duration
	// peerHeardAt is a time after which another node has heard from the node.
	peerHeardAt time.Duration
	// unavailableSince is when the node last died or filled its disk.
	unavailableSince    time.Duration
	absence             inheritedAbsence
	hasReportedAbsences bool
	// droppedAt is when the run last left a write set while it counted as alive.
	droppedAt time.Duration
	// renewedAt is at or after the start of the run's lease, and formerRenewedAt of every earlier run's.
	renewedAt, formerRenewedAt time.Duration
	stats                      wire.NodeStats
	// exit is the last report of a failed run.
	exit wire.ExitReport
	// report is nil before the run's first.
	report  *wire.RebuildReport
	rebuild nodeRebuild

	// applied is the revision index that the run has reported, and sent the one that it has been sent.
	applied, sent uint64
	// changesRevision is the revision that the run had applied when it last listed the change requests of all its replicas.
	changesRevision model.Revision
	lineage         lineageCursor
	// sentOwnIndex is the argument of listOwnAddresses.
	sentOwnIndex uint64
	// waiters lists the partitions to plan when the run is next heard from.
	waiters []model.PartitionID
	// connection is the run's newest connection, and registering that of the registration in flight, or 0.
	connection, registering uint64
	challenge               challenge
	// refusalAlarm tells, until refusalAlarmUntil, why a process of the node was refused.
	refusalAlarm      string
	refusalAlarmUntil time.Duration
	// evidenceAlarmUntil is renewed while a partition waits too long for the run's evidence.
	evidenceAlarmUntil time.Duration
	// stoppedRun is the last run that a registration has shown to have stopped cleanly, or 0.
	stoppedRun model.RunID
	// drainingRun is the run whose drain this leader has proposed.
	drainingRun model.RunID
	// renewalBarrier is the Leader.appliedCount before which the run gets no renewal, because a proposal relies on the end of its lease.
	renewalBarrier int
	// requestedRenewal is the newest heartbeat that awaits a leadership confirmation.
	requestedRenewal uint64
	// renewalReceived is the newest renewal that the run has reported, and unreceivedCount the renewals sent since.
	renewalReceived uint64
	unreceivedCount int

	// The next flush sends these, if queued is set.
	queued        bool
	assignmentDue bool
	renewal       uint64
	probe         bool
	fences        []wire.FenceItem
	markQueries   []model.GrantID
	// changed lists the partitions whose records are to be sent. Unless isCurrent is set, every record newer
	// than sent is too.
	changed   []model.PartitionID
	isCurrent bool

	holders holderPlan
	startup wire.Startup
	// registeredAt is when this leader stored the run's registration, or 0.
	registeredAt time.Duration
	silence      silenceState
	sentRenewals sentRenewals
}

func (s *session) addPartition(partition model.PartitionID) {
	if index, found := slices.BinarySearch(s.partitions, partition); !found {
		s.partitions = slices.Insert(s.partitions, index, partition)
	}
}

func (l *Leader) getSession(node model.NodeID) *session {
	for int(node) >= len(l.sessions) {
		created := &session{
			node: model.NodeID(len(l.sessions)), unavailableSince: l.now, renewedAt: l.startedAt, formerRenewedAt: l.startedAt,
		}
		if l.getRun(created.node) != 0 {
			created.health = healthPresumed
		}
		created.expiresAt = planner.AddDrift(l.startedAt, l.cluster.Settings.Lease)
		l.sessions = append(l.sessions, created)
	}
	return l.sessions[node]
}

func (l *Leader) getRack(node model.NodeID) string { return l.state.GetNode(node).Address.Rack }

func (l *Leader) getRun(node model.NodeID) model.RunID { return l.state.GetNode(node).Address.Run }

func (l *Leader) markNodeDirty(session *session) {
	for _, partition := range session.partitions {
		l.markDirty(partition)
	}
}

// HandleNodeMessage handles a message from a process of a node.
func (l *Leader) HandleNodeMessage(connection Connection, message wire.Message) {
	l.now = l.driver.Now()
	l.connections[connection.Name] = max(l.connections[connection.Name], connection.ID)
	l.messageTimes[connection.Name] = l.now
	if l.handleRebuildReply(connection, message) {
		return
	}
	session := l.findSession(connection.Name)
	isRegistered := session != nil && session.connection == connection.ID
	switch message := message.(type) {
	case *wire.Register:
		l.handleRegister(connection, *message)
	case *wire.Heartbeat:
		l.handleHeartbeat(connection, session, message)
	case *wire.HoldReply:
		l.commits.tracker.HandleReply(l.now, connection.Name, message)
	case *wire.CommitReport:
		if isRegistered {
			l.handleCommitReport(message)
		}
	case *wire.DeletionQuery:
		if isRegistered {
			l.answerDeletionQuery(session, message)
		}
	case *wire.ExitReport:
		if isRegistered {
			session.exit = *message
		}
	case *wire.FenceReply:
		l.emptyOmittedEvidence(message.Evidence)
		if isRegistered && message.Survey != 0 {
			l.collectReply(message.Survey, session.node, message)
		} else if isRegistered {
			l.handleEvidence(session, message)
		}
	case *wire.TaskReply:
		if message.Lineage != nil {
			l.finishDiskCheck(connection, message)
		} else if isRegistered {
			l.collectReply(message.ID, session.node, message)
		} else {
			l.handleContents(connection, message)
		}
	}
}

// findSession returns the session of the named node, or nil.
func (l *Leader) findSession(name string) *session {
	if node, isKnown := l.nodeIDs[name]; isKnown {
		return l.getSession(node)
	}
	return nil
}

// HandleDisconnect reports that connection has closed.
func (l *Leader) HandleDisconnect(connection Connection) {
	if l.connections[connection.Name] == connection.ID {
		l.connections[connection.Name] = 0 // An earlier connection may still be open. The name stays known to a rebuild.
	}
	if session := l.findSession(connection.Name); session != nil && session.connection == connection.ID && session.isLive() {
		session.expiresAt = min(session.expiresAt, l.driver.Now()+disconnectTimeout)
		l.updateHealth(session, eventConnectionClosed)
	}
}

func (l *Leader) markHeard(session *session) {
	session.heardAt = l.now
	if session.health == healthStopped || session.unreceivedCount > maxUnreceivedRenewals {
		return
	}
	session.expiresAt = planner.AddDrift(l.now, l.cluster.Settings.Lease)
	l.updateHealth(session, eventHeard)
	for _, partition := range session.waiters {
		l.markDirty(partition)
	}
	session.waiters = session.waiters[:0]
}

func (l *Leader) expireSessions() {
	stall := l.now - l.tickedAt
	l.detector.AddLeaderLateness(l.now, stall-TickInterval)
	for _, session := range l.sessions {
		switch {
		case !session.mayBeAlive():
		case stall > stallThreshold:
			session.expiresAt += stall // The node's heartbeats may be waiting in a queue.
		case l.now < session.expiresAt || l.now < session.expiresAt+l.getGracePeriod(session):
		case !l.hasLedDuringSilence(session):
			l.renewals.isConfirmationDue = true
		default:
			l.logger.Info("node is down", "node", l.GetNodeName(session.node), "silence", l.now-max(session.heardAt, l.startedAt))
			l.updateHealth(session, eventExpired)
		}
	}
}

// handleHeartbeat takes the session of connection's node, which is nil for an unknown name.
func (l *Leader) handleHeartbeat(connection Connection, session *session, heartbeat *wire.Heartbeat) {
	refuse := func(reason string) { l.refuseRun(connection, heartbeat.Run, reason) }
	if !l.checkOrigin(connection, heartbeat.Run, heartbeat.Origin) {
		return
	}
	disk := getDiskRevisions(heartbeat.Disk, heartbeat.Applied)
	switch {
	case !l.checkDisk(connection, disk, func() { l.handleHeartbeat(connection, session, heartbeat) }) || !l.hasSupportedDefinition():
		return
	case session == nil || heartbeat.Run != l.getRun(session.node):
		refuse("another run of the node has registered since")
		return
	case heartbeat.Run == l.state.GetNode(session.node).ExpelledRun:
		refuse("the node was decommissioned while it was unreachable")
		return
	case l.hasForeignRun(session.node, disk):
		refuse(foreignRunRefusal)
		return
	case connection.ID < session.connection:
		return
	}
	if connection.ID != session.connection || heartbeat.Resume {
		session.lineage = newLineageCursor(disk)
	}
	session.connection = connection.ID
	l.addresses.noteOwnIndex(l.state.GetNode(session.node).Index)
	if heartbeat.Nonce != 0 && heartbeat.Nonce == session.challenge.nonce {
		session.challenge.isEchoed = true
	}
	if heartbeat.Renewed > session.renewalReceived {
		session.renewalReceived, session.unreceivedCount = heartbeat.Renewed, 0
	}
	l.markHeard(session)
	if heartbeat.Applied.Epoch == l.state.Applied.Epoch && heartbeat.Applied.Term > l.state.TermOffset {
		session.applied = max(session.applied, heartbeat.Applied.Index)
	}
	session.sent = max(session.sent, session.applied)
	if heartbeat.Resume {
		session.sent, session.sentOwnIndex, session.isCurrent = session.applied, 0, false
		l.scheduleAssignment(session)
	}
	if heartbeat.Stats.DiskUnusable != session.stats.DiskUnusable {
		session.unavailableSince = l.now
		l.markNodeDirty(session)
	}
	session.stats = heartbeat.Stats
	if heartbeat.Rebuild != nil {
		l.handleRebuildReport(session, heartbeat.Rebuild)
	}
	if heartbeat.Leaving {
		l.updateHealth(session, eventLeft)
		return
	}
	if heartbeat.Sequence != 0 {
		session.changesRevision = heartbeat.Applied
		l.endSilence(session)
		l.requestRenewal(session, heartbeat.Sequence)
		l.handleHealthReport(session, heartbeat.Health)
	}
	l.handleHolderReport(connection.Name, heartbeat)
	l.handleMarkReport(session, &heartbeat.Marks, heartbeat.Sequence != 0)
	l.handleTimeReport(session, heartbeat.Time, session.sentRenewals.isRecent(heartbeat.Renewed, l.now))
	l.handleContradictions(session, heartbeat.Contradictions)
	for _, change := range heartbeat.Changes {
		// A limit request names a record by its index, which a rebuild restarts.
		if int(change.Partition) < len(l.partitions) && (change.Kind != wire.ChangeLimit || heartbeat.Applied.Epoch == l.state.Applied.Epoch) {
			l.handleChangeRequest(session, change)
		}
	}
	for _, donation := range heartbeat.Donations {
		if int(donation.Partition) < len(l.partitions) {
			l.command.Donations = append(l.command.Donations, donation)
		}
	}
	for _, progress := range heartbeat.Progress {
		if int(progress.Partition) < len(l.partitions) && progress.Committed > l.state.Partitions[progress.Partition].Committed {
			l.progress = append(l.progress, progress)
		}
	}
}

func (l *Leader) queueSession(session *session) {
	if !session.queued {
		session.queued, l.outgoing = true, append(l.outgoing, session)
	}
}

func (l *Leader) scheduleAssignment(session *session) {
	session.assignmentDue = true
	l.queueSession(session)
}

// scheduleRecord has partition's record sent to a node.
func (l *Leader) scheduleRecord(session *session, partition model.PartitionID) {
	if !session.isLive() {
		session.isCurrent = false
		return
	}
	session.changed = append(session.changed, partition)
	l.scheduleAssignment(session)
}

// takeChanged returns the partitions whose records a node lacks.
func (l *Leader) takeChanged(session *session) []model.PartitionID {
	changed := session.changed
	if !session.isCurrent {
		for _, partition := range session.partitions {
			if l.getRecord(partition).Revision.Index > session.sent {
				changed = append(changed, partition)
			}
		}
	}
	session.changed, session.isCurrent = changed[:0], true
	slices.Sort(changed)
	return slices.Compact(changed)
}

// flushSession sends a node its changed records, and then its fences.
func (l *Leader) flushSession(session *session) {
	run := l.getRun(session.node)
	isExpelled := run == l.state.GetNode(session.node).ExpelledRun
	if len(session.fences) > 0 && session.lineage.end.Epoch != l.state.Applied.Epoch {
		session.assignmentDue = true // The node ignores a fence until it has the lineage of its epoch.
	}
	if (session.isLive() || session.renewal != 0) && !l.halted && session.assignmentDue && !isExpelled {
		definition := l.state.Definition
		assignment := &wire.Assignment{
			Run: run, After: session.sent, Revision: l.state.Applied, Renewal: session.renewal, Probe: session.probe, Nonce: session.challenge.nonce,
			Budget: l.getBudget(session.node), Lease: definition.Settings.Lease, IsolationTimeout: definition.Settings.IsolationTimeout,
		}
		assignment.Health = l.getHealthCheck(session.node)
		assignment.Marks, assignment.Time = l.takeMarkAssignment(session), l.getTimeAssignment(session.node)
		if session.sentRenewals.noteRenewal(assignment.Renewal, l.now); assignment.Renewal != 0 {
			session.unreceivedCount++
		}
		if session.connection != 0 {
			assignment.Lineage = session.lineage.takeUpdate(&l.state.Lineage)
		}
		assignment.IsUnconfirmed = !l.isConfirmed(assignment.Revision)
		l.commits.hasUnconfirmedNodes = l.commits.hasUnconfirmedNodes || assignment.IsUnconfirmed
		assignment.FullNodes = l.listFullNodes()
		assignment.IsMassRecovery = l.isRecoveringMany()
		if session.sent < definition.Revision.Index {
			assignment.Definition = definition
		}
		assignment.Nodes = l.listOwnAddresses(session.sent, &session.sentOwnIndex)
		for _, partition := range l.takeChanged(session) {
			assignment.Records = append(assignment.Records, l.getRecord(partition))
		}
		session.sent = l.state.Applied.Index
		l.driver.SendNode(session.connection, assignment)
	}
	if session.isLive() && !l.halted && len(session.fences) > 0 {
		l.driver.SendNode(session.connection, &wire.Fence{Run: run, Items: session.fences, Epoch: l.state.Applied.Epoch})
	}
	session.queued, session.assignmentDue, session.renewal, session.probe = false, false, 0, false
	session.fences = nil
}

// newSurvey returns the message of the survey id for node.
func (l *Leader) newSurvey(node model.NodeID, id uint64, items []wire.FenceItem) *wire.Fence {
	return &wire.Fence{Run: l.getRun(node), Survey: id, Items: items, Epoch: l.state.Applied.Epoch}
}
