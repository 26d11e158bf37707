package liveness

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// nodeHealth is the leader's verdict on a node's registered run.
type nodeHealth uint8

const (
	// healthDown is a run that has not been heard from for a lease, or a node that has no run.
	healthDown nodeHealth = iota
	// healthPresumed is a run that this leader has not heard from yet, until the lease of an earlier leader has passed.
	healthPresumed
	// healthUp is a run whose heartbeats arrive.
	healthUp
	// healthImpaired is a run whose heartbeats arrive, but which the detector blames for failed or slow requests.
	healthImpaired
	// healthDisconnected is a run whose connection has closed, until its next message or disconnectTimeout.
	healthDisconnected
	// healthStopped is a run that has given up its lease permanently.
	healthStopped
)

// healthEvent is an input of nodeHealth.applyEvent.
type healthEvent uint8

const (
	eventHeard healthEvent = iota
	eventConnectionClosed
	eventExpired
	eventLeft
	// eventBlamed and eventCleared are verdicts of the detector.
	eventBlamed
	eventCleared
	// eventRunReplaced is the registration of the node's next run.
	eventRunReplaced
)

// applyEvent holds every transition of a node's health.
func (h nodeHealth) applyEvent(event healthEvent) nodeHealth {
	switch {
	case event == eventRunReplaced:
		return healthDown
	case event == eventLeft || h == healthStopped:
		return healthStopped
	case event == eventExpired:
		return healthDown
	case event == eventHeard && h != healthImpaired, event == eventCleared && h == healthImpaired:
		return healthUp
	case event == eventBlamed && h == healthUp:
		return healthImpaired
	case event == eventConnectionClosed && h.isLive():
		return healthDisconnected
	default:
		return h
	}
}

func (h nodeHealth) isConnected() bool { return h == healthUp || h == healthImpaired }

func (h nodeHealth) isLive() bool { return h.isConnected() || h == healthDisconnected }

// FailureCounts counts the times that a leader has declared a node down or impaired.
type FailureCounts struct{ Down, Impaired int }

// GetFailureCounts returns the counts of this leadership.
func (t *Tracker) GetFailureCounts() FailureCounts { return t.failures }

// updateHealth applies event to session, and has the node's partitions planned if that concerns them.
func (t *Tracker) updateHealth(session *Session, event healthEvent) {
	previous := session.health
	session.health = previous.applyEvent(event)
	if previous.isLive() != session.health.isLive() || previous == healthPresumed {
		t.nodeListsExpiry = 0
	}
	if event == eventExpired {
		t.failures.Down++
	}
	switch {
	case event == eventRunReplaced:
		t.detector.ResetNode(session.node)
	case event == eventConnectionClosed || event == eventLeft:
		t.detector.RemoveNode(session.node)
	case t.detector.IsImpaired(session.node): // A verdict outlasts the pauses of its node.
		session.health = session.health.applyEvent(eventBlamed)
	}
	switch {
	case session.health.isConnected() && (!previous.isLive() || (previous == healthImpaired) != (session.health == healthImpaired)):
		if event == eventBlamed {
			session.unavailableSince = t.Now()
		}
		t.observer.HandleRunConnected(session, previous == healthDown)
	case event == eventExpired || event == eventLeft || event == eventRunReplaced:
		if (previous.isLive() || previous == healthPresumed) && !t.detector.IsImpaired(session.node) {
			session.unavailableSince = t.Now()
		}
		t.observer.HandleRunLost(session, previous == healthDown)
	}
}

// getGracePeriod returns how long after expiresAt the run still counts as alive: while its peers hear from it, only its
// connection to the leader has stalled, and while it or other processes have been late, it may be again.
// getLimits returns the result of findGraceLimits.
func (t *Tracker) getGracePeriod(session *Session, getLimits func() map[model.NodeID]time.Duration) time.Duration {
	if session.health == healthDisconnected {
		return 0
	}
	lease := t.GetDefinition().Settings.Lease
	peerGrace := min(session.peerHeardAt+lease-session.expiresAt, detector.MaxGracePeriod)
	latenessGrace := max(t.detector.GetGracePeriod(t.Now(), lease), t.detector.GetOwnGracePeriod(t.Now(), lease, session.node))
	if latenessGrace > max(peerGrace, 0) {
		if limit, isLimited := getLimits()[session.node]; isLimited {
			latenessGrace = min(latenessGrace, limit)
		}
	}
	return max(peerGrace, latenessGrace)
}

func (t *Tracker) findGraceLimits() map[model.NodeID]time.Duration {
	return t.detector.FindGraceLimits(t.Now(), t.GetDefinition().Settings.Lease, func(node model.NodeID) detector.Machine {
		return detector.Machine{Rack: t.GetRack(node), Host: t.State.GetNode(node).Host}
	})
}

// MarkStopped records that session's run has given up its lease.
func (t *Tracker) MarkStopped(session *Session) { t.updateHealth(session, eventLeft) }

// MarkDropped records that node's run leaves a write set while it counts as alive.
func (t *Tracker) MarkDropped(node model.NodeID) { t.GetSession(node).droppedAt = t.Now() }
