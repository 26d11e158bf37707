package detector

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// GetGracePeriod follows the second-latest node, which is later in a larger cluster. That is right for one silent node, which may
// be the next late one. But a few late nodes do not explain the silence of many, so those get the grace period of a more typical
// node (journal/verdict-on-a-silent-rack.md).

// minSilentHostCount is the number of hosts from which the silence of a whole rack is no coincidence.
const minSilentHostCount = 3

// latenessHistory is one node's greatest lateness in each recent latenessPeriod.
type latenessHistory [latenessPeriodCount]struct{ startedAt, peak time.Duration }

func (h *latenessHistory) addLateness(now, lateness time.Duration) {
	period := &h[now/latenessPeriod%latenessPeriodCount]
	if startedAt := now.Truncate(latenessPeriod); period.startedAt != startedAt {
		period.startedAt, period.peak = startedAt, 0
	}
	period.peak = max(period.peak, lateness)
}

func (h *latenessHistory) getRecentPeak(now time.Duration) (peak time.Duration) {
	for _, period := range h {
		if now < period.startedAt+latenessPeriodCount*latenessPeriod {
			peak = max(peak, period.peak)
		}
	}
	return peak
}

// Machine locates a node. Nodes with the same nonempty Host are late together.
type Machine struct{ Rack, Host string }

// FindGraceLimits returns an upper bound on the grace period of each node that has fallen silent together with others.
//
//   - If no node of its rack is heard, the bound follows the lateness of the cluster's median node.
//   - Otherwise, with n silent nodes, it follows that of the (n/2)th latest node, or the node's own if that is greater.
//
// No bound is below the leader's own lateness, for which heartbeats may have waited.
func (d *Detector) FindGraceLimits(now, lease time.Duration, getMachine func(model.NodeID) Machine) map[model.NodeID]time.Duration {
	var silent []model.NodeID
	var peaks []time.Duration
	heardRacks, silentMachines, silentHostCounts := map[string]bool{}, map[Machine]bool{}, map[string]int{}
	for index, state := range d.nodes {
		silence := now - state.reportedAt
		if !state.isConnected || silence > 2*lease+MaxGracePeriod {
			continue
		}
		peaks = append(peaks, state.lateness.getRecentPeak(now))
		machine := getMachine(model.NodeID(index))
		if silence < lease {
			heardRacks[machine.Rack] = true
			continue
		}
		if silent = append(silent, model.NodeID(index)); machine.Host == "" || !silentMachines[machine] {
			silentMachines[machine] = true
			silentHostCounts[machine.Rack]++
		}
	}
	slices.Sort(peaks)
	limits, leaderLateness := make(map[model.NodeID]time.Duration), d.load.getRecentPeaks(now).leader
	for _, node := range silent {
		if rack := getMachine(node).Rack; !heardRacks[rack] && silentHostCounts[rack] >= minSilentHostCount {
			limits[node] = max(leaderLateness, computeGracePeriod(lease, peaks[len(peaks)/2]))
		} else if rank := len(silent) / 2; rank > 2 {
			lateness := max(peaks[len(peaks)-rank], d.nodes[node].lateness.getRecentPeak(now))
			limits[node] = max(leaderLateness, computeGracePeriod(lease, lateness))
		}
	}
	return limits
}
