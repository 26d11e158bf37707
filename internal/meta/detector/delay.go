package detector

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// A node is blamed once it has been an outlier in minOutlierCount of the last historyLength windows.
	windowLength                   = time.Second
	minOutlierCount, historyLength = 5, 8
	// It stays impaired while it is an outlier in minSymptomCount of them. In an overload, every node is one in some windows.
	minSymptomCount = 3
	// outlierFactor is the least ratio of an outlier's delay to the cluster's median.
	outlierFactor = 8
	// noiseFactor is the least ratio of a blamed node's sustained delay to window.noise.
	noiseFactor = 4
	// A delay of at most usualDelayFactor times the noise is one that any node may have.
	usualDelayFactor = 2
	// A node is short of CPU time if its disk and link delays are of one magnitude, both above saturationFactor times the
	// median, and both below maxSaturationDelay. Neither delay counts then. Beyond that, the node makes writes time out.
	saturationFactor   = 2
	maxSaturationDelay = 500 * time.Millisecond
	// A node is busy if it moves minBusyRate bytes per second for a rebuild, or logs as many and hotSpotFactor times the
	// median. Its link works, whatever its queues, and its other delays count only above busyThreshold.
	minBusyRate   = 512 << 10
	hotSpotFactor = 2
	busyThreshold = 400 * time.Millisecond
	// Two pauses that outlast the lease within repeatedPausePeriod suffice, since each has cost a failover.
	repeatedPausePeriod = 30 * time.Second
	// minLagDelay is the least delay of a lagging node.
	minLagDelay = 10 * time.Millisecond
	// A disk delay stays recent for slowSyncFactor times its length, up to maxSlowSyncMemory. A node whose syncs take seconds gets so
	// few writes that all the last windows can lack a sample.
	slowSyncFactor    = 4
	maxSlowSyncMemory = time.Minute
	// More than one slow node in overloadDivisor, outside a slow domain, is an overload of the cluster.
	overloadDivisor = 8
)

// signal is a kind of delay that is measured for each node.
type signal uint8

const (
	// signalDisk is the median wait for a log sync.
	signalDisk signal = iota
	// signalLink is the median, over the node's peers, of the longest round trip.
	signalLink
	// signalHeartbeat is the greatest lateness of a heartbeat.
	signalHeartbeat
	signalCount
)

// signalRules has, for each signal, the delay below which no node is an outlier, and the verdict.
var signalRules = [signalCount]struct {
	minDelay   time.Duration
	impairment wire.Impairment
}{
	signalDisk:      {50 * time.Millisecond, wire.ImpairmentSlowDisk},
	signalLink:      {25 * time.Millisecond, wire.ImpairmentSlowLink},
	signalHeartbeat: {150 * time.Millisecond, wire.ImpairmentPauses},
}

// signalDelays holds one delay for each signal, or 0 if there is no sample.
type signalDelays [signalCount]time.Duration

// delayHistory is one node's part of the delay rule.
type delayHistory struct {
	// loggedBytes and samples belong to the current window.
	loggedBytes int64
	samples     [signalCount][]time.Duration
	// outlierDelays holds, for each of the last windows, the delay that made the node an outlier, or 0.
	outlierDelays [historyLength]time.Duration
	// recent holds the greater of the disk and link delays of each of the last windows, and recentLinks the link delay.
	recent, recentLinks [historyLength]time.Duration
	// slowSync is a disk delay that stays recent until slowSyncExpiry.
	slowSync, slowSyncExpiry time.Duration
	// pausedAt is the end of the last window with a pause that outlasted the lease, or 0.
	pausedAt time.Duration
}

// getSustainedDelay returns the outlier delay that minOutlierCount of the last windows have reached, or 0.
func (h *delayHistory) getSustainedDelay() time.Duration {
	return slices.Sorted(slices.Values(h.outlierDelays[:]))[historyLength-minOutlierCount]
}

func (h *delayHistory) hasFrequentOutliers() bool {
	return slices.Sorted(slices.Values(h.outlierDelays[:]))[historyLength-minSymptomCount] > 0
}

type window struct {
	endsAt     time.Duration
	roundTrips map[nodePair]time.Duration
	// baselines holds the last medians over the working nodes.
	baselines signalDelays
	// noise is the highest recent delay that more working nodes have reached than may be slow at once. In an overload,
	// queues move from node to node, while the median of each window stays low.
	noise time.Duration
	// linkNoise is the noise of the round trips alone.
	linkNoise time.Duration
	// index locates the newest window in the arrays of a delayHistory.
	index int
}

// getMedian returns the lower median of values, which it sorts, or 0.
func getMedian[Value ~int64](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (d *Detector) addHeartbeatGap(node model.NodeID, gap time.Duration) {
	lateness, samples := max(gap-model.GetHeartbeatInterval(d.lease), time.Nanosecond), &d.nodes[node].delays.samples[signalHeartbeat]
	if lateness > signalRules[signalHeartbeat].minDelay {
		d.nodes[node].stalls.lateAt = d.now
	}
	if len(*samples) == 0 || lateness > (*samples)[0] {
		*samples = append((*samples)[:0], lateness)
	}
	if d.nodes[node].lateness.addLateness(d.now, lateness); !d.IsImpaired(node) {
		d.load.openPeriod(d.now).addNodePeak(latenessPeak{node, lateness})
	}
}

func (d *Detector) addDelays(node model.NodeID, report *wire.HealthReport) {
	if samples := &d.nodes[node].delays.samples[signalDisk]; report.DiskDelay > 0 {
		*samples = append(*samples, report.DiskDelay)
		d.nodes[node].stalls.addDiskDelay(report.DiskDelay, d.now)
		history, expiry := &d.nodes[node].delays, d.now+min(slowSyncFactor*report.DiskDelay, maxSlowSyncMemory)
		if expiry > history.slowSyncExpiry && !d.IsImpaired(node) {
			history.slowSync, history.slowSyncExpiry = report.DiskDelay, expiry
		}
	}
	if d.nodes[node].delays.loggedBytes += report.LoggedBytes; report.LoggedBytes > 0 {
		d.nodes[node].stalls.loadedWindows |= 1
	}
	if d.window.roundTrips == nil {
		d.window.roundTrips = make(map[nodePair]time.Duration)
	}
	for _, roundTrip := range report.RoundTrips {
		if pair := newNodePair(node, roundTrip.Node); int(roundTrip.Node) < len(d.nodes) {
			d.window.roundTrips[pair] = max(d.window.roundTrips[pair], roundTrip.Delay)
		}
	}
}

// takeDelays condenses the window's samples, updates the baselines, and starts the next window.
func (d *Detector) takeDelays() []signalDelays {
	for pair, roundTrip := range d.window.roundTrips {
		for index, node := range pair {
			if samples := &d.nodes[node].delays.samples[signalLink]; d.nodes[pair[1-index]].isReference() {
				*samples = append(*samples, roundTrip)
			}
		}
	}
	clear(d.window.roundTrips)
	d.window.endsAt = d.now + windowLength
	delays := make([]signalDelays, len(d.nodes))
	for kind := range signalCount {
		var working []time.Duration
		for index, state := range d.nodes {
			samples, isImpaired := state.delays.samples[kind], state.impairment != wire.ImpairmentNone
			state.delays.samples[kind] = samples[:0]
			if kind == signalLink && len(samples) == 1 && !isImpaired {
				continue // One slow link does not tell which end is slow.
			}
			if delays[index][kind] = getMedian(samples); len(samples) > 0 && state.isReference() {
				working = append(working, delays[index][kind])
			}
		}
		if len(working) > 0 {
			d.window.baselines[kind] = getMedian(working)
		}
	}
	d.updateNoise(delays)
	return delays
}

func (d *Detector) getMaxSlowCount() int { return max(1, d.countNodes(d.isSteady)/overloadDivisor) }

func (d *Detector) updateNoise(delays []signalDelays) {
	d.window.index = (d.window.index + 1) % historyLength
	var peaks, linkPeaks []time.Duration
	for index, state := range d.nodes {
		if state.impairment == wire.ImpairmentNone {
			state.delays.recent[d.window.index] = max(delays[index][signalDisk], delays[index][signalLink])
			state.delays.recentLinks[d.window.index] = delays[index][signalLink]
		}
		if state.isReference() {
			peaks, linkPeaks = append(peaks, slices.Max(state.delays.recent[:])), append(linkPeaks, slices.Max(state.delays.recentLinks[:]))
		}
	}
	slices.Sort(peaks)
	slices.Sort(linkPeaks)
	if index := len(peaks) - 1 - d.getMaxSlowCount(); index >= 0 {
		d.window.noise, d.window.linkNoise = peaks[index], linkPeaks[index]
	}
}

// getToleratedSilence returns by how much an overload may delay an echo. Beyond MaxGracePeriod a failover would come too late for
// the waiting requests, so only the round trips of working links justify more.
func (d *Detector) getToleratedSilence() time.Duration {
	return max(min(outlierFactor*d.window.noise, MaxGracePeriod), usualDelayFactor*d.window.linkNoise)
}

func (d *Detector) isUsualDelay(found outlier) bool {
	if found.kind == signalDisk {
		return found.delay <= usualDelayFactor*d.window.noise
	}
	return found.delay <= usualDelayFactor*d.window.linkNoise
}

// GetRecentDelay is getWindowDelay, or the delay of a slow sync that has not expired, if that is longer.
func (d *Detector) GetRecentDelay(node model.NodeID) time.Duration {
	if int(node) < len(d.nodes) && d.now < d.nodes[node].delays.slowSyncExpiry {
		return max(d.getWindowDelay(node), d.nodes[node].delays.slowSync)
	}
	return d.getWindowDelay(node)
}

// getWindowDelay returns the longest delay of node's disk or link in the last windows in which it was not impaired.
func (d *Detector) getWindowDelay(node model.NodeID) time.Duration {
	if int(node) >= len(d.nodes) {
		return 0
	}
	return slices.Max(d.nodes[node].delays.recent[:])
}

// IsLagging reports whether node's disk or link has recently been far slower than those of the others. That is too little for a
// verdict, which moves data, but enough for a choice that costs nothing to revert.
func (d *Detector) IsLagging(node model.NodeID) bool {
	return d.getWindowDelay(node) > max(minLagDelay, noiseFactor*d.window.noise)
}

// outlier is a node whose delay in one window is far above the baseline.
type outlier struct {
	node  model.NodeID
	kind  signal
	delay time.Duration
}

// isSaturated reports whether delays are those of a queue for the CPU. In an overload, that forms on the slowest machines
// alone. A slow disk delays no probe, and a slow link no sync.
func (d *Detector) isSaturated(delays signalDelays) bool {
	disk, link, baselines := delays[signalDisk], delays[signalLink], &d.window.baselines
	return disk > saturationFactor*baselines[signalDisk] && link > saturationFactor*baselines[signalLink] &&
		max(disk, link) < min(outlierFactor*min(disk, link), maxSaturationDelay)
}

// findOutlier returns the signal that best explains node's delays, if any is above its threshold.
func (d *Detector) findOutlier(node model.NodeID, delays signalDelays, isBusy bool) (found outlier, isOutlier bool) {
	for kind := range signalCount {
		threshold, weight := max(signalRules[kind].minDelay, outlierFactor*d.window.baselines[kind]), delays[kind]
		if isBusy && kind == signalLink || kind != signalHeartbeat && !d.IsImpaired(node) && d.isSaturated(delays) {
			continue
		} else if isBusy {
			threshold = max(threshold, busyThreshold)
		}
		if kind == signalHeartbeat {
			weight *= 2 // A pause delays the other signals by as much.
		}
		if delays[kind] > threshold && weight > found.delay {
			found, isOutlier = outlier{node, kind, delays[kind]}, true
		}
	}
	return found, isOutlier
}

// takeLoads returns, by node, whether it was busy in the window.
func (d *Detector) takeLoads(conditions Conditions) (isBusy []bool) {
	var loads []int64
	for index, state := range d.nodes {
		if d.isWorking(model.NodeID(index)) {
			loads = append(loads, state.delays.loggedBytes)
		}
	}
	hotBytes := max(minBusyRate*int64(windowLength/time.Second), hotSpotFactor*getMedian(loads))
	for index, state := range d.nodes {
		node := model.NodeID(index)
		isBusy = append(isBusy, !d.IsImpaired(node) && (state.delays.loggedBytes >= hotBytes || conditions.GetRebuildRate(node) >= minBusyRate))
		state.delays.loggedBytes = 0
	}
	return isBusy
}

// closeWindow applies the delay rule.
func (d *Detector) closeWindow(conditions Conditions) {
	var outliers []outlier
	slowCount, isBusy := 0, d.takeLoads(conditions)
	d.markSlowDomain(conditions.GetLocation)
	for index, delays := range d.takeDelays() {
		node, state := model.NodeID(index), d.nodes[index]
		state.delays.outlierDelays[d.window.index] = 0
		found, isOutlier := d.findOutlier(node, delays, isBusy[node])
		if isOutlier && d.IsImpaired(node) {
			d.confirmOutlier(found)
		} else if isOutlier {
			outliers = append(outliers, found)
		}
		if isSlow := isOutlier && !d.IsImpaired(node) || state.impairment > wire.ImpairmentUnreachable && d.isSteady(node); isSlow && !state.isInSlowDomain {
			slowCount++
		}
	}
	d.blameStalledDisks(!conditions.IsRecovering && slowCount <= d.getMaxSlowCount())
	if conditions.IsRecovering || slowCount > d.getMaxSlowCount() {
		return
	}
	for _, found := range outliers {
		history := &d.nodes[found.node].delays
		history.outlierDelays[d.window.index] = found.delay
		sustained := history.getSustainedDelay()
		if found.kind == signalHeartbeat && found.delay > d.lease {
			if history.pausedAt != 0 && d.now-history.pausedAt < repeatedPausePeriod {
				sustained = found.delay
			}
			history.pausedAt = d.now
		}
		if sustained > noiseFactor*d.window.noise {
			d.blameNode(found.node, signalRules[found.kind].impairment, found.delay)
		}
	}
}

// confirmOutlier prolongs an impairment. The end of a cut delivers old probes, so the first slow window of an unreachable
// node does not change the cause. Such a node has never been found slow, so the queues of an overload are not held against it.
func (d *Detector) confirmOutlier(found outlier) {
	state := d.nodes[found.node]
	if state.impairment == wire.ImpairmentUnreachable && d.isUsualDelay(found) {
		return
	}
	isFirst := slices.Max(state.delays.outlierDelays[:]) == 0
	state.delays.outlierDelays[d.window.index] = found.delay
	switch {
	case state.impairment == wire.ImpairmentUnreachable && isFirst:
		state.symptomAt = d.now
	case state.impairment == wire.ImpairmentUnreachable, state.delays.hasFrequentOutliers(),
		found.kind == signalHeartbeat && found.delay > d.lease: // Such a pause would have cost a failover.
		d.blameNode(found.node, signalRules[found.kind].impairment, found.delay)
	}
}
