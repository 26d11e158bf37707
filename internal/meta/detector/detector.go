// Package detector finds the nodes that send heartbeats but fail or delay their work, and tells how long a silent node
// may take before it counts as down. It has no clock and no I/O. Its verdicts affect only availability.
//
// Three rules blame a node. stall.go takes a disk that alone has stalled.
// silence.go takes the smallest set of nodes that explains the unanswered probes. delay.go
// takes the nodes whose disk, link or heartbeats are persistently far slower than the cluster's. None blames many
// nodes at once, because then the cause is not theirs, unless domain.go finds them to be one rack or zone. See journal/node-health.md.
package detector

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// updateInterval is the period of the silence rule.
	updateInterval = 50 * time.Millisecond
	// baseHoldDown is how long a slow node must be without a symptom to be cleared.
	baseHoldDown = 5 * time.Second
	// Each blame within flapPeriod of a clearing doubles the hold-down, up to maxFlapCount times.
	flapPeriod   = time.Minute
	maxFlapCount = 4
	// checkPeerCount is the number of working nodes that a suspected or impaired one is asked to probe.
	checkPeerCount = 3
)

// nodeState is the detector's knowledge of one run of a node.
type nodeState struct {
	// hasReported is set from the run's first report, and isConnected from any report until RemoveNode.
	hasReported, isConnected bool
	// reportedAt is the time of the last report, and steadySince the end of the last long gap between two.
	reportedAt, steadySince time.Duration
	silences                []wire.PeerDelay
	unforwarded             []model.NodeID
	delays                  delayHistory
	stalls                  stallHistory
	lateness                latenessHistory
	// wasFast is set for each signal that has been below its minDelay. isInSlowDomain holds for the last window.
	wasFast        [signalCount]bool
	isInSlowDomain bool

	impairment wire.Impairment
	// delay is the measurement behind impairment.
	delay time.Duration
	// symptomAt is when the impaired node last failed a test. clearedAt is when it was last cleared, or 0.
	symptomAt, clearedAt time.Duration
	flapCount            int
	// unreached lists the peers that the node was blamed for not reaching.
	unreached  []model.NodeID
	checkPeers []model.NodeID
	echoes     []echo
	// isReconnected is the result of findReconnected.
	isReconnected bool
}

// Detector holds the recent reports of all nodes, and a verdict on each. The zero value is ready for use.
type Detector struct {
	nodes []*nodeState
	// now and lease are those of the last call that supplied them.
	now, lease   time.Duration
	nextUpdateAt time.Duration
	window       window
	load         loadEstimate
	changed      []model.NodeID
	// splitHealsAt is splitHealingDuration after the last update that found a lasting split.
	splitHealsAt time.Duration
	farEnd       farEnd
}

func (d *Detector) getNode(node model.NodeID) *nodeState {
	for int(node) >= len(d.nodes) {
		d.nodes = append(d.nodes, &nodeState{})
	}
	return d.nodes[node]
}

// ResetNode discards all knowledge of node, because a new run of it has registered.
func (d *Detector) ResetNode(node model.NodeID) { *d.getNode(node) = nodeState{} }

// RemoveNode reports that node's connection has closed. Its silence then blames nobody.
func (d *Detector) RemoveNode(node model.NodeID) { d.getNode(node).isConnected = false }

// AddReport takes a periodic heartbeat of node. report may be nil. It returns the time of the
// previous call for node, after which the observations were made.
func (d *Detector) AddReport(now, lease time.Duration, node model.NodeID, report *wire.HealthReport) (previousAt time.Duration) {
	d.now, d.lease = now, lease
	state := d.getNode(node)
	if !d.isSteady(node) {
		state.steadySince = now
	}
	if state.isConnected {
		d.addHeartbeatGap(node, now-state.reportedAt)
	}
	if report != nil {
		if !state.hasReported && report.Impairment != wire.ImpairmentNone {
			d.blameNode(node, report.Impairment, 0)
		}
		state.silences, state.unforwarded = report.Silences, report.Unforwarded
		d.addDelays(node, report)
		d.addEchoes(state, report.RoundTrips)
	}
	previousAt = state.reportedAt
	state.hasReported, state.isConnected, state.reportedAt = true, true, now
	return previousAt
}

// isSteady reports whether node's heartbeats arrive in time. Any other node may be dead, which the lease decides.
func (d *Detector) isSteady(node model.NodeID) bool {
	return int(node) < len(d.nodes) && d.nodes[node].isConnected && d.now-d.nodes[node].reportedAt < d.lease
}

func (d *Detector) isWorking(node model.NodeID) bool { return d.isSteady(node) && !d.IsImpaired(node) }

func (d *Detector) countNodes(matches func(model.NodeID) bool) (count int) {
	for node := range model.NodeID(len(d.nodes)) {
		if matches(node) {
			count++
		}
	}
	return count
}

// Conditions is what the leader knows besides the reports.
type Conditions struct {
	Lease time.Duration
	// IsRecovering is set during a mass recovery, whose load is uneven. No node is blamed then.
	IsRecovering bool
	// GetRebuildRate returns the bytes per second that node sends and receives for a rebuild.
	GetRebuildRate func(node model.NodeID) float64
	GetLocation    func(node model.NodeID) Location
}

// Update applies the rules that are due, and returns the nodes that were blamed or cleared since the last call.
func (d *Detector) Update(now time.Duration, conditions Conditions) (changed []model.NodeID) {
	d.now, d.lease = now, conditions.Lease
	if now >= d.nextUpdateAt {
		d.nextUpdateAt = now + updateInterval
		if now >= d.window.endsAt {
			d.closeWindow(conditions)
		}
		links := d.listSilentLinks()
		d.findReconnected(links)
		d.blameUnreachable(links, conditions.IsRecovering)
		d.clearRecovered()
		d.assignChecks(links)
		d.updateFarEnd(links)
	}
	changed, d.changed = d.changed, nil
	return changed
}

// blameNode starts or prolongs node's impairment.
func (d *Detector) blameNode(node model.NodeID, impairment wire.Impairment, delay time.Duration) {
	state := d.getNode(node)
	if state.impairment == wire.ImpairmentNone {
		d.changed = append(d.changed, node)
		if state.flapCount = min(state.flapCount+1, maxFlapCount); state.clearedAt == 0 || d.now-state.clearedAt > flapPeriod {
			state.flapCount = 0
		}
	}
	state.impairment, state.delay, state.symptomAt = impairment, delay, d.now
}

// clearRecovered ends the impairments whose hold-down has passed without a symptom.
func (d *Detector) clearRecovered() {
	for index, state := range d.nodes {
		node, holdDown := model.NodeID(index), baseHoldDown
		if state.impairment == wire.ImpairmentUnreachable {
			holdDown = windowLength // Probes show directly that this fault has ended.
		}
		// A probe that is sent at the start of the hold-down must have the time to fail.
		holdDown = d.getSilenceTimeout() + holdDown<<state.flapCount
		if d.IsImpaired(node) && d.isSteady(node) && d.now >= max(state.symptomAt, state.steadySince)+holdDown {
			state.impairment, state.clearedAt, state.unreached, state.delays = wire.ImpairmentNone, d.now, nil, delayHistory{}
			d.changed = append(d.changed, node)
		}
	}
}

// assignChecks gives further peers to probe to each impaired node, and to both ends of each unexplained silent link.
func (d *Detector) assignChecks(links []silentLink) {
	isSuspected := make(map[model.NodeID]bool)
	for _, link := range links {
		if !d.isExplained(link) {
			isSuspected[link.reporter], isSuspected[link.peer] = true, true
		}
	}
	for index, state := range d.nodes {
		if state.checkPeers = nil; !isSuspected[model.NodeID(index)] && state.impairment == wire.ImpairmentNone {
			continue
		}
		for offset := 1; offset < len(d.nodes) && len(state.checkPeers) < checkPeerCount; offset++ {
			if peer := model.NodeID((index + offset) % len(d.nodes)); d.isWorking(peer) {
				state.checkPeers = append(state.checkPeers, peer)
			}
		}
		for _, peer := range state.unreached {
			if d.isWorking(peer) && !slices.Contains(state.checkPeers, peer) {
				state.checkPeers = append(state.checkPeers, peer)
			}
		}
	}
}

// IsImpaired reports whether node has been blamed and not cleared.
func (d *Detector) IsImpaired(node model.NodeID) bool {
	return int(node) < len(d.nodes) && d.nodes[node].impairment != wire.ImpairmentNone
}

// Verdict describes a node's impairment.
type Verdict struct {
	Impairment wire.Impairment
	// Delay is the last measurement that showed a slow node, or 0.
	Delay time.Duration
	// Unreached lists some peers that an unreachable node exchanged no message with.
	Unreached []model.NodeID
}

// GetVerdict requires that node is impaired.
func (d *Detector) GetVerdict(node model.NodeID) Verdict {
	state := d.nodes[node]
	return Verdict{state.impairment, state.delay, state.unreached}
}

// GetCheck returns what to send to node, or nil.
func (d *Detector) GetCheck(node model.NodeID) *wire.HealthCheck {
	if !d.IsImpaired(node) && (int(node) >= len(d.nodes) || d.nodes[node].checkPeers == nil) {
		return nil
	}
	return &wire.HealthCheck{Impairment: d.nodes[node].impairment, Peers: d.nodes[node].checkPeers}
}
