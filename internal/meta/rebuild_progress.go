package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// copyStallTimeout is how long a copy may make no progress before it counts as stalled.
	copyStallTimeout = 5 * time.Second
	// Nor does it count as progress if the copy would take over minSlowCopyTime, and slownessFactor times as long as a new
	// one at a rate that its source has reached and its node has not come near.
	minSlowCopyTime = 30 * time.Second
	slownessFactor  = 8
)

// copyPhase is the progress of a copy that is to become a member, and is not complete.
type copyPhase uint8

const (
	// copyAbsent is on a node that is down, impaired or draining, or that cannot store entries.
	copyAbsent copyPhase = iota
	// copyEmpty is on a live node, has no data, and awaits admission.
	copyEmpty
	// copyAbandoned was admitted, and its node has since run short of disk space. It loses its role and its files.
	copyAbandoned
	// copyFilling has been admitted. It counts against the links of its source and its node.
	copyFilling
	// copyCatchingUp has returned with data, and needs no admission.
	copyCatchingUp
	// copyStalled has made no progress for copyStallTimeout. It keeps its role, and another copy may overtake it.
	copyStalled
)

// copyProgress follows one incomplete copy.
type copyProgress struct {
	node  model.NodeID
	phase copyPhase
	// isNew is set if the copy had no data when its node was last alive.
	isNew bool
	// source and rank are those of the admission.
	source model.NodeID
	rank   rebuild.Rank
	// enteredAt is the start of the phase. advancedAt is the copy's last progress, or when it was last complete.
	enteredAt, advancedAt time.Duration
	// remainingBytes is the node's last report, or the partition's size before that. receivedBytes sums its decreases.
	remainingBytes, receivedBytes int64
	// initialBytes is the first report. isDiverging is set if the last increase of remainingBytes exceeded that.
	initialBytes int64
	isDiverging  bool
	// hasReceived is set by a decrease since the last tickProgress.
	isReported, hasReceived bool
}

// getNextPhase holds every transition of a copy's progress.
func (l *Leader) getNextPhase(next *model.Record, progress *copyProgress) copyPhase {
	switch {
	case progress.phase >= copyAbandoned && l.isOutOfRoom(next.Partition, progress.node):
		return copyAbandoned
	case l.isAbsent(progress.node) || l.isDraining(progress.node):
		return copyAbsent
	case l.awaitsAdmission(next, progress.node):
		return copyEmpty
	case progress.phase == copyStalled && progress.advancedAt < progress.enteredAt,
		progress.isRunning() && l.now >= progress.getStallTime():
		return copyStalled
	case progress.isNew:
		return copyFilling
	default:
		return copyCatchingUp
	}
}

func (l *Leader) isAbsent(node model.NodeID) bool {
	return !l.canStoreEntries(node) || l.isImpaired(node)
}

// isOutOfRoom reports whether the unfinished copy of partition is taking the last of a live node's disk space.
func (l *Leader) isOutOfRoom(partition model.PartitionID, node model.NodeID) bool {
	session := l.getSession(node)
	minFreeBytes := rebuild.GetMinFreeBytes(session.stats.TableBytes + l.partitions[partition].rebuild.size)
	return session.isLive() && session.report != nil && session.report.FreeBytes < minFreeBytes && l.lacksCopy(node, partition)
}

func (p *copyProgress) isRunning() bool { return p.phase == copyFilling || p.phase == copyCatchingUp }

func (p *copyProgress) getStallTime() time.Duration {
	return max(p.enteredAt, p.advancedAt) + copyStallTimeout
}

// findProgress returns the progress of the copy on node, or nil.
func (s *partitionRebuild) findProgress(node model.NodeID) *copyProgress {
	for index := range s.copies {
		if s.copies[index].node == node {
			return &s.copies[index]
		}
	}
	return nil
}

// isComplete reports whether holder's run holds every committed write of partition, and can supply them.
func (l *Leader) isComplete(partition model.PartitionID, holder *model.Copy) bool {
	return l.holdsRole(holder) && (holder.Role.IsMember() || holder.Role == model.RoleReader ||
		l.partitions[partition].FindRequest(wire.ChangeAssembled, holder) != nil)
}

// isStaying reports whether holder is to be a member.
func (l *Leader) isStaying(holder *model.Copy) bool {
	return holder.Role != model.RoleRetired && !l.planner.IsLeaving(holder)
}

// isIncomplete reports whether holder, which may be nil, needs a copyProgress.
func (l *Leader) isIncomplete(partition model.PartitionID, holder *model.Copy) bool {
	return holder != nil && l.isStaying(holder) && (!l.isComplete(partition, holder) || l.isAbsent(holder.Node))
}

// updateProgress gives each incomplete copy of next a copyProgress in its current phase.
func (l *Leader) updateProgress(next *model.Record) {
	state := &l.partitions[next.Partition].rebuild
	for index := range next.Copies {
		node := next.Copies[index].Node
		if !l.isIncomplete(next.Partition, &next.Copies[index]) {
			continue
		}
		progress := state.findProgress(node)
		if progress == nil {
			state.copies = append(state.copies, copyProgress{node: node, source: node, advancedAt: l.now})
			if progress = &state.copies[len(state.copies)-1]; l.isAbsent(node) {
				progress.advancedAt = l.getSession(node).unavailableSince
			}
		}
		// An admitted copy stays new although it soon has data. The last report of an absent node may predate its data.
		if lacksCopy := l.lacksCopy(node, next.Partition); l.isAbsent(node) {
			progress.isNew = progress.isNew && lacksCopy
		} else {
			progress.isNew = lacksCopy || progress.isNew && progress.phase >= copyFilling
		}
		if phase := l.getNextPhase(next, progress); phase != progress.phase {
			l.enterCopyPhase(next, progress, phase)
		}
		if progress.isRunning() {
			l.schedulePlan(next.Partition, progress.getStallTime())
		}
	}
}

func (l *Leader) enterCopyPhase(record *model.Record, progress *copyProgress, phase copyPhase) {
	state := &l.partitions[record.Partition].rebuild
	if phase == copyFilling && progress.phase != copyStalled {
		// An admission replaces the source and the rank. These are for a copy that an earlier leader admitted.
		progress.rank, progress.remainingBytes, progress.isReported = l.getRank(record), state.size, false
		if server := record.FindServer(); server != nil {
			progress.source = server.Node
		}
	}
	l.rebuild.hasChanged = l.rebuild.hasChanged || progress.phase == copyFilling
	progress.phase, progress.enteredAt = phase, l.now
	if phase >= copyFilling && !state.isActive {
		state.isActive, l.rebuild.active = true, append(l.rebuild.active, record.Partition)
	}
}

// noteRemainingBytes takes the report of a copy's node.
func (p *copyProgress) noteRemainingBytes(remainingBytes int64) {
	if p.isReported && remainingBytes < p.remainingBytes {
		p.receivedBytes, p.hasReceived = p.receivedBytes+p.remainingBytes-remainingBytes, true
	}
	if p.initialBytes = cmp.Or(p.initialBytes, remainingBytes); remainingBytes > p.remainingBytes {
		p.isDiverging = remainingBytes > p.initialBytes && p.receivedBytes > divergenceFactor*p.initialBytes
	}
	p.remainingBytes, p.isReported = remainingBytes, true
}

// tickProgress records which copies advance, and has those planned whose phases that changes.
func (l *Leader) tickProgress() {
	l.rebuild.active = slices.DeleteFunc(l.rebuild.active, func(partition model.PartitionID) bool {
		state := &l.partitions[partition].rebuild
		isStarted := func(progress copyProgress) bool { return progress.phase >= copyFilling }
		if l.getActiveServer(partition) == nil && !l.isAdvancing(partition) {
			state.copies = slices.DeleteFunc(state.copies, isStarted) // Without a source they use no link.
		}
		for index := range state.copies {
			if isStarted(state.copies[index]) {
				l.tickCopy(partition, &state.copies[index])
			}
		}
		state.isActive = slices.ContainsFunc(state.copies, isStarted)
		return !state.isActive
	})
}

func (l *Leader) tickCopy(partition model.PartitionID, progress *copyProgress) {
	if source := &l.getSession(progress.source).rebuild; progress.phase == copyFilling && progress.rank.Kind == rebuild.SecondCopy {
		source.sentSecondCopyAt = source.sentAt
	}
	isPaused := l.state.Policy.Paused || l.isRecoveringMany()
	isAdvancing := progress.hasReceived || progress.isRunning() && l.isQueuedOnLink(progress)
	if progress.hasReceived = false; progress.isRunning() && isPaused || isAdvancing && !l.isTooSlow(partition, progress) {
		progress.advancedAt = l.now
	}
	if progress.phase == copyStalled && progress.advancedAt >= progress.enteredAt || l.isOutOfRoom(partition, progress.node) {
		l.markDirty(partition)
	}
}

// isTooSlow reports whether a new copy should start over on another node, although it receives bytes.
func (l *Leader) isTooSlow(partition model.PartitionID, progress *copyProgress) bool {
	targetRate, sourceRate := l.getSession(progress.node).rebuild.peakReceiveRate, l.getSession(progress.source).rebuild.peakSendRate
	if !progress.isNew || !progress.isReported || targetRate == 0 || sourceRate == 0 {
		return false
	}
	restartSeconds := float64(max(l.partitions[partition].rebuild.size, progress.remainingBytes)) / sourceRate
	return float64(progress.remainingBytes)/targetRate > max(minSlowCopyTime.Seconds(), slownessFactor*restartSeconds)
}

// isQueuedOnLink reports whether other copies explain why a copy receives nothing. Its node serves its copies
// in turn, and a source serves second copies before all others.
func (l *Leader) isQueuedOnLink(progress *copyProgress) bool {
	recently := l.now - copyStallTimeout/2
	isSourceBusy := progress.phase == copyFilling && progress.rank.Kind != rebuild.SecondCopy &&
		l.getSession(progress.source).rebuild.sentSecondCopyAt > recently
	return l.getSession(progress.node).rebuild.ReceivedAt > recently || isSourceBusy
}
