package meta

import (
	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handleHealthReport takes the report, which may be nil, of a heartbeat that asks for a renewal.
func (l *Leader) handleHealthReport(session *session, report *wire.HealthReport) {
	observedAfter := l.detector.AddReport(l.now, l.cluster.Settings.Lease, session.node, report)
	if session.health == healthUp && l.detector.IsImpaired(session.node) {
		l.updateHealth(session, eventBlamed) // The node has brought the verdict of an earlier leader.
	}
	if report == nil {
		return
	}
	l.updateAbsences(session, report.Absences)
	for _, peer := range report.Heard {
		if int(peer) < len(l.sessions) {
			l.sessions[peer].peerHeardAt = max(l.sessions[peer].peerHeardAt, observedAfter)
		}
	}
}

// updateImpairments applies the detector's new verdicts.
func (l *Leader) updateImpairments() {
	conditions := detector.Conditions{Lease: l.cluster.Settings.Lease, IsRecovering: l.isRecoveringMany(), GetRebuildRate: l.getRebuildRate}
	for _, node := range l.detector.Update(l.now, conditions) {
		if l.detector.IsImpaired(node) {
			l.failures.Impaired++
			l.logger.Warn("node is impaired", "node", l.GetNodeName(node), "cause", l.DescribeImpairment(l.detector.GetVerdict(node)))
			l.updateHealth(l.getSession(node), eventBlamed)
		} else {
			l.logger.Info("node is no longer impaired", "node", l.GetNodeName(node))
			l.updateHealth(l.getSession(node), eventCleared)
		}
	}
}

func (l *Leader) getRebuildRate(node model.NodeID) float64 {
	session := l.getSession(node)
	return session.rebuild.receiveRate + session.rebuild.sendRate
}

// isReportedImpaired reports whether the status names the node as impaired. That lasts through the pauses of a pausing node.
func (l *Leader) isReportedImpaired(session *session) bool {
	return l.detector.IsImpaired(session.node) && session.health != healthStopped && l.now-session.heardAt < l.cluster.Settings.IsolationTimeout
}
