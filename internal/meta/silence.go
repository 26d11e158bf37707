package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A new leader must assume that every node has just renewed its lease. A stored model.Silence spares the time window of
// a loss report that assumption.

// silenceState follows the runs of one node.
type silenceState struct {
	// watched is the oldest run that this leader has seen and that may still lack its Silence. proposed is the last run
	// for which it has proposed one.
	watched, proposed model.RunID
}

// expiredTimeout is a former isolation timeout, which no renewal after grantedUntil has granted.
type expiredTimeout struct{ timeout, grantedUntil time.Duration }

// toWallTime converts a time of the leader's monotonic clock.
func (l *Leader) toWallTime(moment time.Duration) int64 {
	return l.getLatestWallTime() + int64(moment-l.driver.Now())
}

// getLastContact returns a time at or after the start of every lease that run has received.
func (l *Leader) getLastContact(session *session, run model.RunID) time.Duration {
	if run != l.getRun(session.node) {
		return session.formerRenewedAt
	}
	return max(session.renewedAt, session.heardAt)
}

// getIsolationTime returns when run stops answering clients, unless it is renewed again.
func (l *Leader) getIsolationTime(session *session, run model.RunID) time.Duration {
	contact, timeout := l.getLastContact(session, run), l.cluster.Settings.IsolationTimeout
	for _, expired := range l.definition.expiredTimeouts {
		if contact <= expired.grantedUntil {
			timeout = max(timeout, expired.timeout)
		}
	}
	return planner.AddDrift(contact, timeout)
}

// tickSilences proposes a Silence for each run whose isolation timeout has passed.
func (l *Leader) tickSilences() {
	for _, session := range l.sessions {
		state := &session.silence
		if run := state.watched; run != 0 && run != state.proposed && l.state.GetNode(session.node).FindSilence(run) == 0 {
			isolatedAt := l.getIsolationTime(session, run)
			if l.now < isolatedAt {
				continue
			}
			state.proposed = run
			l.command.Silences = append(l.command.Silences, model.Silence{Node: session.node, Run: run, Time: l.toWallTime(isolatedAt)})
		}
		state.watched = l.getRun(session.node)
	}
}

// endSilence makes the renewals of session's run wait for the removal of its Silence, if it may have one.
func (l *Leader) endSilence(session *session) {
	run := l.getRun(session.node)
	if run == session.silence.proposed || l.state.GetNode(session.node).FindSilence(run) != 0 && l.appliedCount >= session.renewalBarrier {
		session.silence.proposed, session.renewalBarrier = 0, l.appliedCount+len(l.proposals)+1
		l.command.Silences = append(l.command.Silences, model.Silence{Node: session.node, Run: run})
	}
}
