package detector

import (
	"math/bits"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A disk that stalls now and then has a low median in most windows, so the delay rule never blames it. One stall suffices instead,
// if the node has run meanwhile and the other disks have stayed fast (journal/disk-stalls.md).

const (
	// A wait for a sync is a stall from minStall. A report from maxStall on may be of a table read, which only the delay rule can
	// compare with the peers' reads. A longer wait for a sync has been reported before it gets there.
	minStall, maxStall = 1500 * time.Millisecond, 3 * time.Second
	// minFastPeerCount other nodes must have timed a sync during the stall. Idle nodes do not show whether they share it.
	minFastPeerCount = 2
	// The node must have logged entries in minLoadedWindowCount of the last eight windows. An idle one delays too few writes.
	minLoadedWindowCount = 3
	// stallFlapCount doubles the first hold-down, which would otherwise end between two stalls.
	stallFlapCount = 1
)

// stallHistory is one node's part of the stall rule.
type stallHistory struct {
	// lateAt is the time of the last heartbeat that was late enough for a pause of the process to explain a wait.
	lateAt time.Duration
	// stall is the longest of the current window, or 0.
	stall time.Duration
	// peaks holds the longest disk delay of the current window and of each of the two before it, or 0.
	peaks [3]time.Duration
	// loadedWindows has a bit for each of the last windows in which the node logged entries. The lowest is the current one.
	loadedWindows uint8
}

func (h *stallHistory) addDiskDelay(delay, now time.Duration) {
	if h.peaks[0] = max(h.peaks[0], delay); minStall <= delay && delay < maxStall && h.lateAt < now-delay {
		h.stall = max(h.stall, delay)
	}
}

// blameStalledDisks applies the stall rule to the window that ends, and starts the next. Unless mayBlame is set, it only prolongs impairments.
func (d *Detector) blameStalledDisks(mayBlame bool) {
	for index, state := range d.nodes {
		node, stall := model.NodeID(index), state.stalls.stall
		isLoaded := bits.OnesCount8(state.stalls.loadedWindows) >= minLoadedWindowCount
		if stall > 0 && (mayBlame && isLoaded || d.IsImpaired(node)) && d.isSoleStall(node) {
			d.blameNode(node, wire.ImpairmentSlowDisk, stall)
			state.flapCount = max(state.flapCount, stallFlapCount)
		}
	}
	for _, state := range d.nodes {
		peaks := &state.stalls.peaks
		state.stalls.stall, *peaks = 0, [3]time.Duration{0, peaks[0], peaks[1]}
		state.stalls.loadedWindows <<= 1
	}
}

// isSoleStall reports whether the stall of node stands out from the recent delays of the working nodes.
func (d *Detector) isSoleStall(node model.NodeID) bool {
	stall, slowCount, fastCount := d.nodes[node].stalls.stall, 1, 0
	for index, other := range d.nodes {
		switch peaks := &other.stalls.peaks; {
		case model.NodeID(index) == node || !other.isReference():
		case outlierFactor*slices.Max(peaks[:]) > stall:
			slowCount++
		case peaks[0] > 0:
			fastCount++
		}
	}
	return stall > outlierFactor*d.window.noise && slowCount <= d.getMaxSlowCount() && fastCount >= max(minFastPeerCount, slowCount+1)
}
