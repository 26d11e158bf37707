package replica

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// No latency keeps a learner out of the write set. A fetch and an acknowledgement take a minimum time, in which writes
// continue, so a primary does three things for a learner that its commits do not await yet:
//   - It retains the entries after a short fetch's checkpoint, although flushes release them from its log.
//   - It sends twice the bytes that new writes add, besides one window for each round trip.
//   - It awaits a learner that lags by only one round trip, whatever was written during that.

const (
	// retentionTimeout is how long entries are retained for a learner that does not advance. A longer fetch is limited by
	// the rebuild's rate, which retained entries would bypass.
	retentionTimeout = 10 * time.Second
	// maxRetainedSize bounds the retained entries of all primaries of a node.
	maxRetainedSize = 64 << 20
	// With catchUpFactor times the rate of the writes, a learner removes its lag in the time in which that arose.
	catchUpFactor = 2
	// maxLastRoundDuration bounds the round trip of a learner for which commits start to wait although it lags.
	maxLastRoundDuration = time.Second
)

// catchUpState is the part of a progress that applies until the learner is awaited.
type catchUpState struct {
	// checkpointDecree is that of the last checkpoint sent, or 0.
	checkpointDecree model.Decree
	// isRefetching is set once the learner has adopted a checkpoint and needed another.
	isRefetching bool
	// retained, if not nil, ends at the base of the primary's log.
	retained *entryLog
	// A round ends when the learner has prepared roundEnd, which was the last decree sent at roundStartedAt. The log then
	// ended at roundLogEnd.
	roundEnd, roundLogEnd model.Decree
	roundStartedAt        time.Duration
	// hasConverged is set if the previous round began with no unsent entry, and was short.
	hasConverged bool
	window       learnerWindow
}

func (s *catchUpState) noteCheckpoint(sent model.Decree, checkpoint *model.Manifest) {
	if checkpoint.Position.Decree != s.checkpointDecree {
		isRefetching := s.isRefetching || s.checkpointDecree != 0 && sent >= s.checkpointDecree
		*s = catchUpState{checkpointDecree: checkpoint.Position.Decree, isRefetching: isRefetching}
	}
}

// findEntrySource returns the log that has the entries after follower.sent, or nil.
func (r *Replica) findEntrySource(follower *progress) *entryLog {
	switch retained := follower.catchUp.retained; {
	case follower.sent >= r.log.getBase():
		return &r.log
	case retained != nil && follower.sent >= retained.getBase():
		return retained
	default:
		return nil
	}
}

// getStreamSize returns the size of the entries for follower after the decree after, up to the decree through.
func (r *Replica) getStreamSize(follower *progress, after, through model.Decree) int64 {
	size := r.log.getSize(after, through)
	if retained := follower.catchUp.retained; retained != nil {
		size += retained.getSize(after, through)
	}
	return size
}

// getSendableSize returns the bytes of further entries that follower may be sent now.
func (r *Replica) getSendableSize(follower *progress) int64 {
	inFlightSize := r.getStreamSize(follower, follower.received, follower.sent)
	if follower.isAwaited() {
		return backupWindow - inFlightSize
	}
	state, window := &follower.catchUp, r.limitWindow(follower.catchUp.window.getSize())
	if follower.isSendDelayed {
		window = 0
	}
	roundSize := window + catchUpFactor*r.getStreamSize(follower, state.roundLogEnd, r.GetLastDecree())
	return max(window-inFlightSize, min(roundSize-r.getStreamSize(follower, state.roundEnd, follower.sent), backupWindow-inFlightSize))
}

// delayFlush sets isDelayed for delay, and then has the replica flushed.
func (r *Replica) delayFlush(isDelayed *bool, delay time.Duration) {
	if delay == 0 || *isDelayed {
		return
	}
	*isDelayed = true
	r.env.Tables.Host.RunAfter(delay, func() {
		*isDelayed = false
		r.env.ScheduleFlush(r)
	})
}

// advanceCatchUpRound follows each Ack of a learner that is not awaited. isRestarted tells that its stream starts over.
func (r *Replica) advanceCatchUpRound(follower *progress, isRestarted bool) {
	state, now := &follower.catchUp, r.env.Now()
	state.window.endSample(follower.prepared, now)
	if !isRestarted && follower.prepared < state.roundEnd {
		return
	}
	state.hasConverged = !isRestarted && state.roundEnd == state.roundLogEnd && now-state.roundStartedAt < maxLastRoundDuration
	state.roundEnd, state.roundLogEnd, state.roundStartedAt = follower.sent, r.GetLastDecree(), now
}

// retainReleasedEntries precedes a primary's switch to the checkpoint next.
func (r *Replica) retainReleasedEntries(next *model.Manifest) {
	count := r.log.countThrough(next.Position.Decree)
	// A learner gets the result of a salvage or an approval as a checkpoint.
	isIntact := r.log.getIntactEnd() >= next.Position.Decree && r.log.getPrefixPosition(count) == next.Position &&
		next.DeletionSequence == r.log.manifest.DeletionSequence && !r.damage.HasLostBlocks()
	for _, follower := range r.primary.followers {
		state := &follower.catchUp
		retained, neededAfter := state.retained, max(state.checkpointDecree, follower.received)
		if state.retained = nil; !isIntact || !r.needsRetention(follower) || neededAfter >= next.Position.Decree {
			continue
		}
		if retained == nil {
			retained = &entryLog{manifest: r.log.manifest}
		}
		if neededAfter < retained.getBase() {
			continue
		}
		for _, entry := range r.log.entries[:count] {
			retained.appendEntry(entry, 0)
		}
		retained.setManifest(&model.Manifest{Position: retained.getPrefixPosition(retained.countThrough(neededAfter))})
		if r.env.sumRetainedSizes(r)+retained.getSize(neededAfter, next.Position.Decree) <= maxRetainedSize {
			state.retained = retained
		}
	}
}

func (r *Replica) needsRetention(follower *progress) bool {
	return follower.catchUp.isRefetching && r.env.Now()-follower.advancedAt < retentionTimeout
}

// releaseRetainedEntries ends the retention for a learner that has passed it, or has not advanced.
func (r *Replica) releaseRetainedEntries(follower *progress) {
	if follower.catchUp.retained != nil && (follower.prepared >= r.log.getBase() || !r.needsRetention(follower)) {
		follower.catchUp.retained = nil
	}
}

// sumRetainedSizes returns the size of the node's retained entries, and includes those of candidate from now on.
func (e *Environment) sumRetainedSizes(candidate *Replica) (total int64) {
	e.retainers = append(slices.DeleteFunc(e.retainers, func(r *Replica) bool {
		return r == candidate || r.getRetainedSize() == 0
	}), candidate)
	for _, r := range e.retainers {
		total += r.getRetainedSize()
	}
	return total
}

func (r *Replica) getRetainedSize() (size int64) {
	if r.primary == nil {
		return 0
	}
	for _, follower := range r.primary.followers {
		if retained := follower.catchUp.retained; retained != nil {
			size += retained.getSize(retained.getBase(), retained.getLast().Decree)
		}
	}
	return size
}
