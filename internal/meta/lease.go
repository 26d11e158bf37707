package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// confirmationInterval is the least time between the starts of two leadership confirmations.
const confirmationInterval = 20 * time.Millisecond

// renewalState batches lease renewals. Each is granted only after a quorum has confirmed the leadership
// since its heartbeat arrived, so no later leader can have started before the lease did.
type renewalState struct {
	waiting    []*session
	confirming bool
	nextAt     time.Duration
}

// addDrift returns when a period that a node started by start has certainly ended on the node's clock.
func (l *Leader) addDrift(start, period time.Duration) time.Duration {
	return start + period + period*proto.MaxClockDriftPercent/100
}

func (l *Leader) requestRenewal(session *session, sequence uint64) {
	if session.requestedRenewal == 0 {
		l.renewals.waiting = append(l.renewals.waiting, session)
	}
	session.requestedRenewal = max(session.requestedRenewal, sequence)
}

func (l *Leader) startRenewals() {
	state := &l.renewals
	if state.confirming || len(state.waiting) == 0 || l.now < state.nextAt {
		return
	}
	type renewal struct {
		session  *session
		run      proto.RunID
		sequence uint64
		heardAt  time.Duration
	}
	batch := make([]renewal, len(state.waiting))
	for index, session := range state.waiting {
		batch[index] = renewal{session, l.getRun(session.node), session.requestedRenewal, session.heardAt}
		session.requestedRenewal = 0
	}
	state.waiting, state.confirming, state.nextAt = state.waiting[:0], true, l.now+confirmationInterval
	l.driver.ConfirmLeadership(l.term, func(confirmed bool) {
		state.confirming = false
		for _, granted := range batch {
			if session := granted.session; confirmed && granted.sequence != 0 && granted.run == l.getRun(session.node) {
				session.renewal, session.renewedAt = granted.sequence, max(session.renewedAt, granted.heardAt)
				session.unreceivedCount++
				l.scheduleAssignment(session)
			}
		}
	})
}

// getServiceEnd returns the time from which holder, which record no longer names as its server, certainly
// serves nothing.
func (l *Leader) getServiceEnd(record *proto.Record, holder proto.LeaseHolder) time.Duration {
	node, session := l.state.GetNode(holder.Member.Node), l.getSession(holder.Member.Node)
	period := l.cluster.Settings.Lease
	if holder.Unfenced {
		period = l.cluster.Settings.IsolationTimeout
	}
	switch {
	case node.Address.Run != holder.Run && node.Generation == holder.Member.Generation:
		return 0 // The node has restarted on the same disk.
	case node.Address.Run != holder.Run:
		// The run may still exist on a machine that was replaced.
		return l.addDrift(session.formerRenewedAt, period)
	case session.left || session.applied >= record.Revision.Index:
		return 0
	default:
		// A renewal granted since the record changed counts only once the node has applied the change.
		return l.addDrift(min(session.renewedAt, l.partitions[record.Partition].changedAt), period)
	}
}

// areLeasesOver reports whether no earlier primary or lone reader, other than the run successor, can serve.
// If one can, the partition is planned again when that may have changed.
func (l *Leader) areLeasesOver(record *proto.Record, successor proto.RunID) bool {
	return !slices.ContainsFunc(record.LeaseHolders, func(holder proto.LeaseHolder) bool {
		if holder.Run == successor || l.hasPassed(record.Partition, l.getServiceEnd(record, holder)) {
			return false
		}
		l.awaitHeartbeat(l.getSession(holder.Member.Node), record.Partition)
		return true
	})
}

func (l *Leader) awaitHeartbeat(session *session, partition proto.PartitionID) {
	if session.live { // A node that comes alive has all its partitions planned.
		session.waiters = append(session.waiters, partition)
	}
}
