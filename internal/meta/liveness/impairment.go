package liveness

import (
	"time"

	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/meta/detector"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// handleHealthReport takes the report, which may be nil, of a heartbeat that asks for a renewal.
func (t *Tracker) handleHealthReport(session *Session, report *wire.HealthReport) {
	observedAfter := t.detector.AddReport(t.Now(), t.GetDefinition().Settings.Lease, session.node, report)
	if session.health == healthUp && t.detector.IsImpaired(session.node) {
		t.updateHealth(session, eventBlamed) // The node has brought the verdict of an earlier leader.
	}
	if report == nil {
		return
	}
	t.updateAbsences(session, report)
	for _, peer := range report.Heard {
		if int(peer) < len(t.sessions) {
			t.sessions[peer].peerHeardAt = max(t.sessions[peer].peerHeardAt, observedAfter)
		}
	}
}

// UpdateImpairments applies the detector's new verdicts.
func (t *Tracker) UpdateImpairments(isRecovering bool, getRebuildRate func(model.NodeID) float64) {
	conditions := detector.Conditions{Lease: t.GetDefinition().Settings.Lease, IsRecovering: isRecovering, GetRebuildRate: getRebuildRate}
	conditions.GetLocation = func(node model.NodeID) detector.Location {
		stored := t.State.GetNode(node)
		return detector.Location{Zone: stored.Zone, Rack: stored.Address.Rack}
	}
	formerEnd, hadFarEnd := t.detector.GetFarEnd()
	for _, node := range t.detector.Update(t.Now(), conditions) {
		if t.detector.IsImpaired(node) {
			t.failures.Impaired++
			t.Logger.Warn("node is impaired", "node", t.GetNodeName(node), "cause", t.DescribeVerdict(node))
			t.updateHealth(t.GetSession(node), eventBlamed)
		} else {
			t.Logger.Info("node is no longer impaired", "node", t.GetNodeName(node))
			t.updateHealth(t.GetSession(node), eventCleared)
		}
	}
	if hadFarEnd && !t.IsFarEnd(formerEnd) {
		t.observer.PlanPartitions(t.GetSession(formerEnd).ListPartitions())
	}
	if farEnd, isKnown := t.detector.GetFarEnd(); isKnown && (!hadFarEnd || farEnd != formerEnd) {
		t.Logger.Warn("node hands off its primaries, because an impaired node reaches all others", "node", t.GetNodeName(farEnd))
		t.observer.PlanPartitions(t.GetSession(farEnd).ListPartitions())
	}
}

// IsFarEnd reports whether node is the only one that an impaired node does not reach. The standalone clients of that node need other primaries.
func (t *Tracker) IsFarEnd(node model.NodeID) bool {
	farEnd, isKnown := t.detector.GetFarEnd()
	return isKnown && farEnd == node
}

// IsReportedImpaired reports whether the status names the node as impaired. That lasts through the pauses of a pausing node.
func (t *Tracker) IsReportedImpaired(session *Session) bool {
	return t.detector.IsImpaired(session.node) && session.health != healthStopped && t.Now()-session.heardAt < t.GetDefinition().Settings.IsolationTimeout
}

// DescribeVerdict returns why node is impaired.
func (t *Tracker) DescribeVerdict(node model.NodeID) string {
	return t.DescribeImpairment(t.detector.GetVerdict(node))
}

func (t *Tracker) IsCutOff(node model.NodeID) bool { return t.detector.IsCutOff(node) }

// HasReportedSilence reports whether reporter has recently found its link to node silent.
func (t *Tracker) HasReportedSilence(reporter, node model.NodeID) bool {
	return t.detector.HasReportedSilence(reporter, node)
}

func (t *Tracker) FindBrokenLinks() detector.BrokenLinks { return t.detector.FindBrokenLinks() }

// ListSplitAlarms reports the silent links for which the detector blames no node.
func (t *Tracker) ListSplitAlarms() []string {
	const maxListedLinkCount = 9
	links := t.detector.ListUnexplainedLinks()
	if len(links) == 0 {
		return nil
	}
	var names []string
	for _, link := range links[:min(len(links), maxListedLinkCount)] {
		names = append(names, strings.Join(t.GetNodeNames(link[:]), " to "))
	}
	return []string{fmt.Sprintf("%d links between live nodes carry no message (%s), so partitions that span them may refuse writes; "+
		"repair the network", len(links), strings.Join(names, ", "))}
}

// ListLocalErrors returns "name: cause" for each live node that a local error keeps from holding roles.
func (t *Tracker) ListLocalErrors() []string {
	localErrors := []string{}
	for _, session := range t.sessions {
		if session.IsLive() && session.GetStats().LocalError != "" {
			localErrors = append(localErrors, t.GetNodeName(session.node)+": "+session.GetStats().LocalError)
		}
	}
	return localErrors
}

// IsLagging and GetRecentDelay are those of the detector.
func (t *Tracker) IsLagging(node model.NodeID) bool { return t.detector.IsLagging(node) }

func (t *Tracker) GetRecentDelay(node model.NodeID) time.Duration {
	return t.detector.GetRecentDelay(node)
}
