package liveness

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The wait of replace_after continues across leaders. Each leader tells a few live nodes how long the others have been absent, and
// they repeat that to the next one. The time without a leader does not count. A wrong duration affects only when a copy starts.

// absenceReporterCount is the number of nodes that keep the durations.
const absenceReporterCount = 5

// inheritedAbsence is how long a node had been absent when this leadership began.
type inheritedAbsence struct {
	duration time.Duration
	// hasEnded is set once this leader has seen the node work.
	hasEnded bool
}

// GetHealthCheck returns what to send to node, or nil.
func (t *Tracker) GetHealthCheck(node model.NodeID) *wire.HealthCheck {
	check := t.detector.GetCheck(node)
	if !isAbsenceReporter(t.sessions, node) {
		return check
	}
	check = cmp.Or(check, &wire.HealthCheck{})
	check.AbsencesAt = wire.AbsenceStamp{Term: t.State.TermOffset + t.Term, Time: t.Now()}
	for _, session := range t.sessions {
		if t.IsAbsent(session.node) && !t.State.GetNode(session.node).Decommissioned || session.absence.duration > 0 && session.health == healthPresumed {
			check.Absences = append(check.Absences, wire.PeerDelay{Node: session.node, Delay: t.Now() - session.unavailableSince + session.absence.duration})
		}
	}
	return check
}

func isAbsenceReporter(sessions []*Session, node model.NodeID) bool {
	liveCount := 0
	for index := 0; index < int(node) && liveCount < absenceReporterCount; index++ {
		if sessions[index].IsLive() {
			liveCount++
		}
	}
	return liveCount < absenceReporterCount
}

// updateAbsences takes a health report of reporter. The newest list of an earlier leader replaces any other, because a reporter that
// was paused or cut off may have missed the end of an absence.
func (t *Tracker) updateAbsences(reporter *Session, report *wire.HealthReport) {
	if !t.IsAbsent(reporter.node) {
		reporter.absence = inheritedAbsence{hasEnded: true}
	}
	if report.AbsencesAt.Term >= t.State.TermOffset+t.Term || !report.AbsencesAt.IsAfter(t.absencesAt) {
		return
	}
	t.absencesAt = report.AbsencesAt
	durations := make(map[model.NodeID]time.Duration)
	for _, absence := range report.Absences {
		durations[absence.Node] = absence.Delay
	}
	for _, session := range t.sessions {
		if duration := durations[session.node]; !session.absence.hasEnded && session.absence.duration != duration {
			session.absence.duration = duration
			t.observer.PlanPartitions(session.partitions)
		}
	}
}

func (t *Tracker) IsAbsent(node model.NodeID) bool {
	return !t.CanStoreEntries(node) || t.IsImpaired(node)
}
