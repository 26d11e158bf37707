package meta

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

// isLive reports whether this leader has heard from the run within its lease.
func (s *session) isLive() bool { return s.health.isLive() }

// mayBeAlive reports whether the run is not known to be dead.
func (s *session) mayBeAlive() bool { return s.isLive() || s.health == healthPresumed }

// FailureCounts counts the times that a leader has declared a node down or impaired.
type FailureCounts struct{ Down, Impaired int }

// GetFailureCounts returns the counts of this leadership.
func (l *Leader) GetFailureCounts() FailureCounts { return l.failures }

// updateHealth applies event to session, and has the node's partitions planned if that concerns them.
func (l *Leader) updateHealth(session *session, event healthEvent) {
	previous := session.health
	session.health = previous.applyEvent(event)
	if event == eventExpired {
		l.failures.Down++
	}
	switch {
	case event == eventRunReplaced:
		l.detector.ResetNode(session.node)
	case event == eventConnectionClosed || event == eventLeft:
		l.detector.RemoveNode(session.node)
	case l.detector.IsImpaired(session.node): // A verdict outlasts the pauses of its node.
		session.health = session.health.applyEvent(eventBlamed)
	}
	switch {
	case session.health.isConnected() && (!previous.isLive() || (previous == healthImpaired) != (session.health == healthImpaired)):
		if event == eventBlamed {
			session.unavailableSince = l.now
		}
		l.scheduleBalancing()
		if l.markNodeDirty(session); previous == healthDown {
			l.massRecovery.nodeReturnedAt = l.now
		}
		l.scheduleAssignment(session)
	case event == eventExpired || event == eventLeft || event == eventRunReplaced:
		l.saveReportedCommits(session)
		if (previous.isLive() || previous == healthPresumed) && !l.detector.IsImpaired(session.node) {
			session.unavailableSince = l.now
		}
		if previous == healthDown && l.isRecoveringMany() {
			return // No plan or count includes the node. Only a wait for its lease could end early, and that has a timer.
		}
		l.markNodeDirty(session)
		for _, partition := range session.partitions {
			l.countState(partition)
		}
	}
}

// getGracePeriod returns how long after expiresAt the run still counts as alive: while its peers hear from it, only its
// connection to the leader has stalled, and while it or other processes have been late, it may be again.
func (l *Leader) getGracePeriod(session *session) time.Duration {
	if session.health == healthDisconnected {
		return 0
	}
	lease := l.cluster.Settings.Lease
	peerGrace := min(session.peerHeardAt+lease-session.expiresAt, detector.MaxGracePeriod)
	return max(peerGrace, l.detector.GetGracePeriod(l.now, lease), l.detector.GetOwnGracePeriod(l.now, lease, session.node))
}

func (l *Leader) isImpaired(node model.NodeID) bool {
	return l.getSession(node).health == healthImpaired
}

// canStoreEntries reports whether node is alive and has disk space.
func (l *Leader) canStoreEntries(node model.NodeID) bool {
	session := l.getSession(node)
	return session.mayBeAlive() && !session.stats.DiskUnusable
}

// isAvailable reports whether node's copies can be in write sets and stay in them, now or once it works well again.
func (l *Leader) isAvailable(node model.NodeID) bool {
	return l.canStoreEntries(node) && !l.state.GetNode(node).Decommissioned && !l.isDraining(node)
}

// Every choice of a node uses one of the next four predicates. A node that fails one of the first three is still chosen
// when the partition has no alternative.

// mayBePrimary reports whether node should serve clients.
func (l *Leader) mayBePrimary(node model.NodeID) bool {
	return !l.state.GetNode(node).Decommissioned && !l.isDraining(node) && !l.isImpaired(node)
}

// mayBeBackup reports whether node should join a write set, or become a learner in order to.
func (l *Leader) mayBeBackup(node model.NodeID) bool {
	return l.isAvailable(node) && !l.isImpaired(node)
}

// mayBeSource reports whether node should supply a new copy.
func (l *Leader) mayBeSource(node model.NodeID) bool {
	return l.getSession(node).mayBeAlive() && !l.isImpaired(node)
}

// mayBeTarget reports whether node may be given a new copy.
func (l *Leader) mayBeTarget(node model.NodeID) bool {
	return l.getSession(node).isLive() && l.mayBeBackup(node)
}
