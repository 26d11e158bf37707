package meta

import (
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

// getHealthCheck returns what to send to node, or nil.
func (l *Leader) getHealthCheck(node model.NodeID) *wire.HealthCheck {
	check := l.detector.GetCheck(node)
	if !l.state.Definition.HasVersion(model.AbsenceVersion) || !isAbsenceReporter(l.sessions, node) {
		return check
	}
	for _, session := range l.sessions {
		if l.isAbsent(session.node) && !l.state.GetNode(session.node).Decommissioned || session.absence.duration > 0 && session.health == healthPresumed {
			if check == nil {
				check = &wire.HealthCheck{}
			}
			check.Absences = append(check.Absences, wire.PeerDelay{Node: session.node, Delay: l.now - session.unavailableSince + session.absence.duration})
		}
	}
	return check
}

func isAbsenceReporter(sessions []*session, node model.NodeID) bool {
	liveCount := 0
	for index := 0; index < int(node) && liveCount < absenceReporterCount; index++ {
		if sessions[index].isLive() {
			liveCount++
		}
	}
	return liveCount < absenceReporterCount
}

// updateAbsences takes a health report of reporter. Only its first report to this leader has the durations of an earlier one.
func (l *Leader) updateAbsences(reporter *session, absences []wire.PeerDelay) {
	if !l.isAbsent(reporter.node) {
		reporter.absence = inheritedAbsence{hasEnded: true}
	}
	if reporter.hasReportedAbsences {
		return
	}
	reporter.hasReportedAbsences = true
	for _, absence := range absences {
		// A reporter that has missed the node's last registration has the duration of an earlier run.
		if int(absence.Node) >= len(l.sessions) || l.state.GetNode(absence.Node).Index > reporter.applied {
			continue
		}
		if session := l.sessions[absence.Node]; session.absence == (inheritedAbsence{}) {
			session.absence.duration = absence.Delay
			l.markNodeDirty(session)
		}
	}
}
