package liveness

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// confirmationInterval is the least time between the starts of two leadership confirmations.
const confirmationInterval = 20 * time.Millisecond

// renewalState batches lease renewals. Each is granted only after a quorum has confirmed the leadership
// since its heartbeat arrived, so no later leader can have started before the lease did.
type renewalState struct {
	waiting    []*Session
	confirming bool
	nextAt     time.Duration
	// confirmedAt is the start of the last successful confirmation. isConfirmationDue asks for one without a renewal.
	confirmedAt       time.Duration
	isConfirmationDue bool
}

func (t *Tracker) requestRenewal(session *Session, sequence uint64) {
	if session.requestedRenewal == 0 {
		t.renewals.waiting = append(t.renewals.waiting, session)
	}
	session.requestedRenewal = max(session.requestedRenewal, sequence)
}

func (t *Tracker) StartRenewals() {
	state := &t.renewals
	if state.confirming || len(state.waiting) == 0 && !state.isConfirmationDue || t.Now() < state.nextAt {
		return
	}
	if t.AwaitsContradiction() {
		return // A rolled-back record would give its former primary a lease.
	}
	type renewal struct {
		session  *Session
		run      model.RunID
		sequence uint64
		heardAt  time.Duration
	}
	batch := make([]renewal, len(state.waiting))
	for index, session := range state.waiting {
		batch[index] = renewal{session, t.GetRun(session.node), session.requestedRenewal, session.heardAt}
		session.requestedRenewal = 0
	}
	state.waiting, state.confirming, state.nextAt = state.waiting[:0], true, t.Now()+confirmationInterval
	startedAt := t.Now()
	t.Driver.ConfirmLeadership(t.Term, func(confirmed bool) {
		if state.confirming, state.isConfirmationDue = false, false; confirmed {
			state.confirmedAt = startedAt
		}
		for _, granted := range batch {
			session := granted.session
			if confirmed && t.proposals.GetAppliedCount() >= session.renewalBarrier && granted.sequence != 0 && granted.run == t.GetRun(session.node) {
				session.renewedAt = max(session.renewedAt, granted.heardAt)
				t.observer.HandleRenewalGranted(session.node, granted.sequence)
			}
		}
	})
}

// hasLedDuringSilence reports whether session's silence says anything about its node. All nodes fall silent to a leader
// that is cut off or deposed.
func (t *Tracker) hasLedDuringSilence(session *Session) bool {
	return session.health == healthDisconnected || t.renewals.confirmedAt >= session.expiresAt-t.GetDefinition().Settings.Lease/2
}

func (t *Tracker) AwaitHeartbeat(session *Session, partition model.PartitionID) {
	if session.IsLive() { // A node that comes alive has all its partitions planned.
		session.waiters = append(session.waiters, partition)
	}
}

// HandleRenewalRequest takes a periodic heartbeat.
func (t *Tracker) HandleRenewalRequest(session *Session, heartbeat *wire.Heartbeat) {
	session.changesRevision = heartbeat.Applied
	t.endSilence(session)
	t.requestRenewal(session, heartbeat.Sequence)
	t.handleHealthReport(session, heartbeat.Health)
}

// SuspendRenewals denies node's run a renewal until the next entry is applied.
func (t *Tracker) SuspendRenewals(node model.NodeID) {
	t.GetSession(node).renewalBarrier = t.proposals.GetNextSequence()
}

func (t *Tracker) GetLease(node model.NodeID) planner.Lease {
	session := t.GetSession(node)
	return planner.Lease{
		RegisteredAt: session.registeredAt, RenewedAt: session.renewedAt, FormerRenewedAt: session.formerRenewedAt,
		Applied: session.applied, StoppedRun: session.stoppedRun, IsStopped: session.health == healthStopped,
		HeardAt: session.heardAt, DroppedAt: session.droppedAt, IsConnected: session.health.isConnected(),
	}
}
