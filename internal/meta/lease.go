package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// confirmationInterval is the least time between the starts of two leadership confirmations.
const confirmationInterval = 20 * time.Millisecond

// renewalState batches lease renewals. Each is granted only after a quorum has confirmed the leadership
// since its heartbeat arrived, so no later leader can have started before the lease did.
type renewalState struct {
	waiting    []*session
	confirming bool
	nextAt     time.Duration
	// confirmedAt is the start of the last successful confirmation. isConfirmationDue asks for one without a renewal.
	confirmedAt       time.Duration
	isConfirmationDue bool
}

func (l *Leader) requestRenewal(session *session, sequence uint64) {
	if session.requestedRenewal == 0 {
		l.renewals.waiting = append(l.renewals.waiting, session)
	}
	session.requestedRenewal = max(session.requestedRenewal, sequence)
}

func (l *Leader) startRenewals() {
	state := &l.renewals
	if state.confirming || len(state.waiting) == 0 && !state.isConfirmationDue || l.now < state.nextAt {
		return
	}
	if l.awaitsContradiction() {
		return // A rolled-back record would give its former primary a lease.
	}
	type renewal struct {
		session  *session
		run      model.RunID
		sequence uint64
		heardAt  time.Duration
	}
	batch := make([]renewal, len(state.waiting))
	for index, session := range state.waiting {
		batch[index] = renewal{session, l.getRun(session.node), session.requestedRenewal, session.heardAt}
		session.requestedRenewal = 0
	}
	state.waiting, state.confirming, state.nextAt = state.waiting[:0], true, l.now+confirmationInterval
	startedAt := l.now
	l.driver.ConfirmLeadership(l.term, func(confirmed bool) {
		if state.confirming, state.isConfirmationDue = false, false; confirmed {
			state.confirmedAt = startedAt
		}
		for _, granted := range batch {
			session := granted.session
			if confirmed && l.appliedCount >= session.renewalBarrier && granted.sequence != 0 && granted.run == l.getRun(session.node) {
				session.renewal, session.renewedAt = granted.sequence, max(session.renewedAt, granted.heardAt)
				l.scheduleAssignment(session)
			}
		}
	})
}

// hasLedDuringSilence reports whether session's silence says anything about its node. All nodes fall silent to a leader
// that is cut off or deposed.
func (l *Leader) hasLedDuringSilence(session *session) bool {
	return session.health == healthDisconnected || l.renewals.confirmedAt >= session.expiresAt-l.cluster.Settings.Lease/2
}

func (l *Leader) awaitHeartbeat(session *session, partition model.PartitionID) {
	if session.isLive() { // A node that comes alive has all its partitions planned.
		session.waiters = append(session.waiters, partition)
	}
}
