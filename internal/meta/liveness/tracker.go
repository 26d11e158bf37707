// Package liveness is the metadata leader's knowledge of the nodes' runs: their connections, health and leases.
package liveness

import (
	"fmt"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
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

// Tracker has one Session for each node.
type Tracker struct {
	*leadership.View
	proposals *proposal.Queue

	tickedAt time.Duration
	// expiredTimeouts lists each Definition.FormerIsolationTimeout that this leader has removed.
	expiredTimeouts []expiredTimeout
	observer        Observer
	fullNodes       fullNodeList
	nodeLists       *NodeLists
	nodeListsExpiry time.Duration
	sessions        []*Session
	// connections holds each node's newest connection, whether or not its run is registered.
	connections map[string]uint64
	// messageTimes holds the time of each node's last message, by name, whether or not its run is registered.
	messageTimes map[string]time.Duration
	renewals     renewalState
	detector     detector.Detector
	failures     FailureCounts
	// absencesAt is the stamp of the list that the inherited absences come from.
	absencesAt wire.AbsenceStamp
	// retiredBytesCopied is the bytes copied by runs that have ended.
	retiredBytesCopied int64
}

func NewTracker(view *leadership.View, proposals *proposal.Queue, observer Observer) *Tracker {
	return &Tracker{
		View: view, proposals: proposals, observer: observer, connections: map[string]uint64{}, messageTimes: map[string]time.Duration{},
		tickedAt: view.StartedAt, nodeLists: newNodeLists(view.Stamp),
	}
}

func (t *Tracker) GetConnections() map[string]uint64 { return t.connections }
func (t *Tracker) GetRetiredBytesCopied() int64      { return t.retiredBytesCopied }
func (t *Tracker) ListSessions() []*Session          { return t.sessions }

// Observer is told of the changes that concern other components.
type Observer interface {
	HandleNodeAdded()
	// HandleRunConnected takes a connected run that has become live, impaired or cleared.
	HandleRunConnected(session *Session, wasDown bool)
	// HandleRunLost takes a run that has expired, stopped or been replaced.
	HandleRunLost(session *Session, wasDown bool)
	HandleRenewalGranted(node model.NodeID, sequence uint64)
	PlanPartitions([]model.PartitionID)
}

func (t *Tracker) GetSession(node model.NodeID) *Session {
	for int(node) >= len(t.sessions) {
		created := &Session{
			node: model.NodeID(len(t.sessions)), unavailableSince: t.Now(), renewedAt: t.StartedAt, formerRenewedAt: t.StartedAt,
		}
		if t.GetRun(created.node) != 0 {
			created.health = healthPresumed
		}
		created.expiresAt = planner.AddDrift(t.StartedAt, t.GetDefinition().Settings.Lease)
		t.sessions = append(t.sessions, created)
		t.observer.HandleNodeAdded()
	}
	return t.sessions[node]
}

// FindSession returns the session of the named node, or nil.
func (t *Tracker) FindSession(name string) *Session {
	if node, isKnown := t.FindNodeID(name); isKnown {
		return t.GetSession(node)
	}
	return nil
}

// NoteDisconnect reports that connection has closed.
func (t *Tracker) NoteDisconnect(connection leadership.Connection) {
	if t.connections[connection.Name] == connection.ID {
		t.connections[connection.Name] = 0 // An earlier connection may still be open. The name stays known to a rebuild.
	}
	if session := t.FindSession(connection.Name); session != nil && session.connection == connection.ID && session.IsLive() {
		session.expiresAt = min(session.expiresAt, t.Driver.Now()+disconnectTimeout)
		t.updateHealth(session, eventConnectionClosed)
	}
}

func (t *Tracker) MarkHeard(session *Session, connection uint64) {
	session.connection, session.heardAt = max(session.connection, connection), t.Now()
	if session.health == healthStopped || session.unreceivedCount > maxUnreceivedRenewals {
		return
	}
	session.expiresAt = planner.AddDrift(t.Now(), t.GetDefinition().Settings.Lease)
	t.updateHealth(session, eventHeard)
	t.observer.PlanPartitions(session.waiters)
	session.waiters = session.waiters[:0]
}

func (t *Tracker) ExpireSessions() {
	stall := t.Now() - t.tickedAt
	t.tickedAt = t.Now()
	t.detector.AddLeaderLateness(t.Now(), stall-leadership.TickInterval)
	getGraceLimits := sync.OnceValue(t.findGraceLimits)
	for _, session := range t.sessions {
		switch {
		case !session.MayBeAlive():
		case stall > stallThreshold:
			session.expiresAt += stall // The node's heartbeats may be waiting in a queue.
		case t.Now() < session.expiresAt || t.Now() < session.expiresAt+t.getGracePeriod(session, getGraceLimits):
		case !t.hasLedDuringSilence(session):
			t.renewals.isConfirmationDue = true
		default:
			t.Logger.Info("node is down", "node", t.GetNodeName(session.node), "silence", t.Now()-max(session.heardAt, t.StartedAt))
			t.updateHealth(session, eventExpired)
		}
	}
}

// NoteMessage takes any message of a node's process, whether or not its run is registered.
func (t *Tracker) NoteMessage(connection leadership.Connection) {
	t.connections[connection.Name] = max(t.connections[connection.Name], connection.ID)
	t.messageTimes[connection.Name] = t.Now()
}

// GetLastMessage returns the named node's newest connection, or 0 if that has closed, and the time of its last message.
func (t *Tracker) GetLastMessage(name string) (connection uint64, heardAt time.Duration) {
	return t.connections[name], t.messageTimes[name]
}

// NoteHeartbeat takes a heartbeat of session's run.
func (t *Tracker) NoteHeartbeat(session *Session, connection uint64, heartbeat *wire.Heartbeat) {
	if heartbeat.Renewed > session.renewalReceived {
		session.renewalReceived, session.unreceivedCount = heartbeat.Renewed, 0
	}
	t.MarkHeard(session, connection)
	if heartbeat.Applied.Epoch == t.State.Applied.Epoch && heartbeat.Applied.Term > t.State.TermOffset {
		session.applied = max(session.applied, heartbeat.Applied.Index)
	}
	if heartbeat.Stats.DiskUnusable != session.stats.DiskUnusable {
		session.unavailableSince = t.Now()
		t.observer.PlanPartitions(session.partitions)
	}
	session.stats = heartbeat.Stats
	t.updateMustKeepReserve(session)
}

// ReplaceRun follows the stored registration of the next run of session's node.
func (t *Tracker) ReplaceRun(session *Session, request *wire.Register) {
	t.retiredBytesCopied += session.stats.BytesCopied
	session.formerRenewedAt, session.stats = session.renewedAt, wire.NodeStats{}
	session.applied, session.requestedRenewal, session.renewalReceived, session.unreceivedCount = 0, 0, 0, 0
	session.connection, session.startup, session.registeredAt = 0, request.Startup, t.Now()
	if request.FollowsStop {
		session.stoppedRun = request.LastRun
	}
	t.updateHealth(session, eventRunReplaced)
}

// ExtendExpiry follows a stored definition. The run may already send its heartbeats at the interval of a longer lease.
func (t *Tracker) ExtendExpiry(session *Session) {
	if session.health != healthDisconnected {
		session.expiresAt = max(session.expiresAt, planner.AddDrift(max(session.heardAt, t.StartedAt), t.GetDefinition().Settings.Lease))
	}
}

// LoadViews makes the nodes of views live, and all others down, for a leader that never runs.
func (t *Tracker) LoadViews(views map[model.NodeID]*wire.NodeView) {
	for _, session := range t.sessions {
		session.health = healthDown
		if view := views[session.node]; view != nil {
			session.health, session.stats = healthUp, view.Stats
		}
	}
}

func (t *Tracker) FindNodes(names []string) (nodes []model.NodeID, err error) {
	for _, name := range names {
		session, err := t.FindNode(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, session.node)
	}
	return nodes, nil
}

func (t *Tracker) FindNode(name string) (*Session, error) {
	if session := t.FindSession(name); session != nil {
		return session, nil
	}
	return nil, fmt.Errorf("the cluster has no node %q", name)
}
