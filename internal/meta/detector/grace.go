package detector

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// MaxGracePeriod bounds how long a silent node counts as alive after its lease has ended.
	MaxGracePeriod = 1500 * time.Millisecond
	// latenessFactor is the multiple of the recent lateness that a heartbeat may have.
	latenessFactor = 4
	// A lateness counts as recent during its own latenessPeriod and the next latenessPeriodCount-1.
	latenessPeriod, latenessPeriodCount = time.Second, 6
)

// latenessPeak is the greatest lateness of one node.
type latenessPeak struct {
	node     model.NodeID
	lateness time.Duration
}

// latenessPeaks tells how late live processes have been. A dead node is never late, and one late node may be at
// fault itself, so only the leader's own lateness or that of two nodes shows a shortage of CPU or bandwidth.
type latenessPeaks struct {
	leader time.Duration
	// highest and second are of different nodes.
	highest, second latenessPeak
}

func (p *latenessPeaks) addNodePeak(peak latenessPeak) {
	if peak.lateness > p.highest.lateness {
		peak, p.highest = p.highest, peak
	}
	if peak.node != p.highest.node && peak.lateness > p.second.lateness {
		p.second = peak
	}
}

// loadEstimate keeps the peaks of each recent period, so that the end of one leaves the lower ones that followed it.
type loadEstimate [latenessPeriodCount]struct {
	latenessPeaks
	startedAt time.Duration
}

// openPeriod returns the peaks of the period of now.
func (e *loadEstimate) openPeriod(now time.Duration) *latenessPeaks {
	period := &e[now/latenessPeriod%latenessPeriodCount]
	if startedAt := now.Truncate(latenessPeriod); period.startedAt != startedAt {
		period.latenessPeaks, period.startedAt = latenessPeaks{}, startedAt
	}
	return &period.latenessPeaks
}

func (e *loadEstimate) getRecentPeaks(now time.Duration) (recent latenessPeaks) {
	for _, period := range e {
		if now < period.startedAt+latenessPeriodCount*latenessPeriod {
			recent.leader = max(recent.leader, period.leader)
			recent.addNodePeak(period.highest)
			recent.addNodePeak(period.second)
		}
	}
	return recent
}

// AddLeaderLateness takes the lateness of one of the leader's own ticks.
func (d *Detector) AddLeaderLateness(now, lateness time.Duration) {
	peaks := d.load.openPeriod(now)
	peaks.leader = max(peaks.leader, lateness)
}

// GetGracePeriod returns how long after the end of its lease a silent node may just be late. It is 0 in a cluster
// whose processes run on time.
func (d *Detector) GetGracePeriod(now, lease time.Duration) time.Duration {
	recent := d.load.getRecentPeaks(now)
	return computeGracePeriod(lease, max(recent.leader, recent.second.lateness))
}

// computeGracePeriod returns the grace period that tolerates latenessFactor times lateness.
func computeGracePeriod(lease, lateness time.Duration) time.Duration {
	return min(max(0, model.GetHeartbeatInterval(lease)+latenessFactor*lateness-lease), MaxGracePeriod)
}

// GetOwnGracePeriod is GetGracePeriod for a node that alone has been late, as the slowest machine is in an overload.
func (d *Detector) GetOwnGracePeriod(now, lease time.Duration, node model.NodeID) time.Duration {
	if peak := d.load.getRecentPeaks(now).highest; peak.node == node && peak.lateness > model.GetHeartbeatInterval(lease) {
		return min(peak.lateness, lease)
	}
	return 0
}
