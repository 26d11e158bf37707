package rereplication

import (
	"cmp"
	"slices"
	"time"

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
	rank   Rank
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
func (s *Scheduler) getNextPhase(next *model.Record, progress *copyProgress) copyPhase {
	switch {
	case progress.phase >= copyAbandoned && s.isOutOfRoom(next.Partition, progress.node):
		return copyAbandoned
	case s.runs.IsAbsent(progress.node) || s.runs.IsDraining(progress.node) || !next.Sealed && s.runs.MustKeepReserve(progress.node):
		return copyAbsent
	case s.AwaitsAdmission(next, progress.node):
		return copyEmpty
	case progress.phase == copyStalled && progress.advancedAt < progress.enteredAt,
		progress.isRunning() && s.leader.Now() >= progress.getStallTime():
		return copyStalled
	case progress.isNew:
		return copyFilling
	default:
		return copyCatchingUp
	}
}

// isOutOfRoom reports whether the unfinished copy of partition is taking the last of a live node's disk space.
func (s *Scheduler) isOutOfRoom(partition model.PartitionID, node model.NodeID) bool {
	known := s.nodes[node]
	minFreeBytes := GetMinFreeBytes(s.runs.GetSession(known.node).GetStats().TableBytes + s.partitions[partition].size)
	return s.runs.GetSession(known.node).IsLive() && known.report != nil && known.report.FreeBytes < minFreeBytes && s.LacksCopy(node, partition)
}

func (p *copyProgress) isRunning() bool { return p.phase == copyFilling || p.phase == copyCatchingUp }

func (p *copyProgress) getStallTime() time.Duration {
	return max(p.enteredAt, p.advancedAt) + copyStallTimeout
}

// findProgress returns the progress of the copy on node, or nil.
func (s *partitionState) findProgress(node model.NodeID) *copyProgress {
	for index := range s.copies {
		if s.copies[index].node == node {
			return &s.copies[index]
		}
	}
	return nil
}

// isComplete reports whether holder's run holds every committed write of partition, and can supply them.
func (s *Scheduler) isComplete(partition model.PartitionID, holder *model.Copy) bool {
	return s.runs.HoldsRole(holder) && (holder.Role.IsMember() || holder.Role == model.RoleReader ||
		s.table.GetEntry(partition).FindRequest(wire.ChangeAssembled, holder) != nil)
}

// isStaying reports whether holder is to be a member.
func (s *Scheduler) isStaying(holder *model.Copy) bool {
	return holder.Role != model.RoleRetired && !s.state.IsLeaving(holder)
}

// isIncomplete reports whether holder, which may be nil, needs a copyProgress.
func (s *Scheduler) isIncomplete(partition model.PartitionID, holder *model.Copy) bool {
	return holder != nil && s.isStaying(holder) && (!s.isComplete(partition, holder) || s.runs.IsAbsent(holder.Node))
}

// updateProgress gives each incomplete copy of next a copyProgress in its current phase.
func (s *Scheduler) updateProgress(next *model.Record) {
	state := &s.partitions[next.Partition]
	for index := range next.Copies {
		node := next.Copies[index].Node
		if !s.isIncomplete(next.Partition, &next.Copies[index]) {
			continue
		}
		progress := state.findProgress(node)
		if progress == nil {
			state.copies = append(state.copies, copyProgress{node: node, source: node, advancedAt: s.leader.Now()})
			if progress = &state.copies[len(state.copies)-1]; s.runs.IsAbsent(node) {
				progress.advancedAt = s.runs.GetSession(node).GetUnavailableSince()
			}
		}
		// An admitted copy stays new although it soon has data. The last report of an absent node may predate its data.
		if LacksCopy := s.LacksCopy(node, next.Partition); s.runs.IsAbsent(node) {
			progress.isNew = progress.isNew && LacksCopy
		} else {
			progress.isNew = LacksCopy || progress.isNew && progress.phase >= copyFilling
		}
		if phase := s.getNextPhase(next, progress); phase != progress.phase {
			s.enterCopyPhase(next, progress, phase)
		}
		if progress.isRunning() {
			s.table.SchedulePlan(next.Partition, progress.getStallTime())
		}
	}
}

func (s *Scheduler) enterCopyPhase(record *model.Record, progress *copyProgress, phase copyPhase) {
	state := &s.partitions[record.Partition]
	if phase == copyFilling && progress.phase != copyStalled {
		// An admission replaces the source and the rank. These are for a copy that an earlier leader admitted.
		progress.rank, progress.remainingBytes, progress.isReported = s.getRank(record), state.size, false
		if server := record.FindServer(); server != nil {
			progress.source = server.Node
		}
	}
	s.hasChanged = s.hasChanged || progress.phase == copyFilling
	progress.phase, progress.enteredAt = phase, s.leader.Now()
	if phase >= copyFilling && !state.isActive {
		state.isActive, s.active = true, append(s.active, record.Partition)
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
func (s *Scheduler) tickProgress() {
	s.active = slices.DeleteFunc(s.active, func(partition model.PartitionID) bool {
		state := &s.partitions[partition]
		isStarted := func(progress copyProgress) bool { return progress.phase >= copyFilling }
		if s.table.GetActiveServer(partition) == nil && !s.table.IsAdvancing(partition) {
			state.copies = slices.DeleteFunc(state.copies, isStarted) // Without a source they use no link.
		}
		for index := range state.copies {
			if isStarted(state.copies[index]) {
				s.tickCopy(partition, &state.copies[index])
			}
		}
		state.isActive = slices.ContainsFunc(state.copies, isStarted)
		return !state.isActive
	})
}

func (s *Scheduler) tickCopy(partition model.PartitionID, progress *copyProgress) {
	if source := s.nodes[progress.source]; progress.phase == copyFilling && progress.rank.Kind == SecondCopy {
		source.sentSecondCopyAt = source.sentAt
		source.outboundSecondCopies.extendTo(s.leader.Now())
		s.nodes[progress.node].inboundSecondCopies.extendTo(s.leader.Now())
	}
	isPaused := s.state.Policy.Paused || s.table.IsRecoveringMany()
	isAdvancing := progress.hasReceived || progress.isRunning() && s.isQueuedOnLink(progress)
	if progress.hasReceived = false; progress.isRunning() && isPaused || isAdvancing && !s.isTooSlow(partition, progress) {
		progress.advancedAt = s.leader.Now()
	}
	if progress.phase == copyStalled && progress.advancedAt >= progress.enteredAt || s.isOutOfRoom(partition, progress.node) {
		s.table.MarkDirty(partition)
	}
}

// isTooSlow reports whether a new copy should start over on another node, although it receives bytes.
func (s *Scheduler) isTooSlow(partition model.PartitionID, progress *copyProgress) bool {
	targetRate, sourceRate := s.nodes[progress.node].peakReceiveRate, s.nodes[progress.source].peakSendRate
	if !progress.isNew || !progress.isReported || targetRate == 0 || sourceRate == 0 {
		return false
	}
	restartSeconds := float64(max(s.partitions[partition].size, progress.remainingBytes)) / sourceRate
	return float64(progress.remainingBytes)/targetRate > max(minSlowCopyTime.Seconds(), slownessFactor*restartSeconds)
}

// isQueuedOnLink reports whether other copies explain why a copy receives nothing. Its node serves its copies
// in turn, and a source serves second copies before all others.
func (s *Scheduler) isQueuedOnLink(progress *copyProgress) bool {
	recently := s.leader.Now() - copyStallTimeout/2
	isSourceBusy := progress.phase == copyFilling && progress.rank.Kind != SecondCopy &&
		s.nodes[progress.source].sentSecondCopyAt > recently
	return s.nodes[progress.node].receivedAt > recently || isSourceBusy
}

// IsAbandoned reports whether the copy of partition on node was admitted, and node has since run short of disk space.
func (s *Scheduler) IsAbandoned(partition model.PartitionID, node model.NodeID) bool {
	progress := s.partitions[partition].findProgress(node)
	return progress != nil && progress.phase == copyAbandoned
}
