package liveness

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
	// uncheckedAt is the isolation time of proposed while its Silence has the date of wall clocks that had not agreed, and otherwise 0.
	uncheckedAt   time.Duration
	uncheckedTime int64
}

// expiredTimeout is a former isolation timeout, which no renewal after grantedUntil has granted.
type expiredTimeout struct{ timeout, grantedUntil time.Duration }

// getLastContact returns a time at or after the start of every lease that run has received.
func (t *Tracker) getLastContact(session *Session, run model.RunID) time.Duration {
	if run != t.GetRun(session.node) {
		return session.formerRenewedAt
	}
	return max(session.renewedAt, session.heardAt)
}

// GetIsolationTime returns when run stops answering clients, unless it is renewed again.
func (t *Tracker) GetIsolationTime(session *Session, run model.RunID) time.Duration {
	contact, timeout := t.getLastContact(session, run), t.GetDefinition().Settings.IsolationTimeout
	for _, expired := range t.expiredTimeouts {
		if contact <= expired.grantedUntil {
			timeout = max(timeout, expired.timeout)
		}
	}
	return planner.AddDrift(contact, timeout)
}

// TickSilences proposes a Silence for each run whose isolation timeout has passed. Once isClockAgreed, it postpones those
// that a slow clock has dated.
func (t *Tracker) TickSilences(toWallTime func(time.Duration) int64, isClockAgreed bool) {
	for _, session := range t.sessions {
		state := &session.silence
		if isClockAgreed && state.uncheckedAt != 0 {
			if checked := toWallTime(state.uncheckedAt); state.proposed != 0 && checked > state.uncheckedTime+int64(time.Second) {
				t.proposals.Next.Silences = append(t.proposals.Next.Silences, model.Silence{Node: session.node, Run: state.proposed, Time: checked})
			}
			state.uncheckedAt = 0
		}
		if run := state.watched; run != 0 && run != state.proposed && t.State.GetNode(session.node).FindSilence(run) == 0 {
			isolatedAt := t.GetIsolationTime(session, run)
			if t.Now() < isolatedAt {
				continue
			}
			if state.proposed, state.uncheckedAt = run, 0; !isClockAgreed {
				state.uncheckedAt, state.uncheckedTime = isolatedAt, toWallTime(isolatedAt)
			}
			t.proposals.Next.Silences = append(t.proposals.Next.Silences, model.Silence{Node: session.node, Run: run, Time: toWallTime(isolatedAt)})
		}
		state.watched = t.GetRun(session.node)
	}
}

// endSilence makes the renewals of session's run wait for the removal of its Silence, if it may have one.
func (t *Tracker) endSilence(session *Session) {
	run := t.GetRun(session.node)
	if run == session.silence.proposed || t.State.GetNode(session.node).FindSilence(run) != 0 && t.proposals.GetAppliedCount() >= session.renewalBarrier {
		session.silence.proposed, session.renewalBarrier = 0, t.proposals.GetNextSequence()
		t.proposals.Next.Silences = append(t.proposals.Next.Silences, model.Silence{Node: session.node, Run: run})
	}
}

// NoteExpiredTimeout records a former isolation timeout, which no renewal after grantedUntil has granted.
func (t *Tracker) NoteExpiredTimeout(timeout, grantedUntil time.Duration) {
	t.expiredTimeouts = append(t.expiredTimeouts, expiredTimeout{timeout, grantedUntil})
}
