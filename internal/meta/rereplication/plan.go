package rereplication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// The planning of a partition decides whether it needs a new copy, and queues a request. AdmitCopies later gives the
// request a target, and the next planning records that. A request that is withdrawn before then has cost nothing.

const (
	// While 1/massOutageDivisor of the nodes, and at least minMassOutageCount, are down, a partition with two
	// copies waits massOutageFactor times as long for its third.
	massOutageDivisor, minMassOutageCount, massOutageFactor = 4, 5, 6
	// maxStalledCount bounds the stalled copies of a partition. So many point to a fault of the source.
	maxStalledCount = 3
	// A copy that lacks at most maxUnadmittedSize bytes, one request, costs less than its admission.
	maxUnadmittedSize = 16 << 10
)

// requestPhase is the state of a partition's request for a new copy.
type requestPhase uint8

const (
	requestNone requestPhase = iota
	requestQueued
	// requestAdmitted has a target that the record lacks.
	requestAdmitted
)

// partitionState is the leader's volatile knowledge of one partition's incomplete and missing copies.
type partitionState struct {
	// size is the bytes of one copy, and writeRate the writes per second that the lone reader refuses, as last reported.
	size      int64
	writeRate float64
	copies    []copyProgress

	// request is valid unless phase is requestNone. Each planning withdraws it, and previousPhase is the phase before that.
	request              *Request
	phase, previousPhase requestPhase
	// source and target are those of the admission.
	source, target model.NodeID
	// move is the balancer's plan, or nil.
	move *Move
	// surplus lists the former copies that have lost against the members, until the record has no other copies.
	surplus []model.NodeID
	// unlisted lists the nodes that have reported a copy which the record lacks.
	unlisted []model.NodeID
	// isThirdDue is set if the partition needs a third copy, now or as soon as it has its second.
	isThirdDue bool
	wait       copyWait
	// dueAt starts the deadline of the new copies, in Unix nanoseconds, or is 0.
	dueAt int64
	// isQueued and isActive tell whether Scheduler.queue and Scheduler.active list the partition.
	isQueued, isActive bool
}

// StartPlanning begins the planning of record. It ends what that planning has to confirm.
func (s *Scheduler) StartPlanning(record *model.Record) {
	state := &s.partitions[record.Partition]
	state.previousPhase, state.phase, state.wait = state.phase, requestNone, copyWait{}
	s.markMembersAsHolding(record)
	hasAllMembers := len(state.copies) > 0 && s.CountStayingMembers(record) >= model.ReplicaCount
	state.copies = slices.DeleteFunc(state.copies, func(progress copyProgress) bool {
		hasEnded := hasAllMembers || !s.isIncomplete(record.Partition, record.FindCopy(progress.node))
		s.hasChanged = s.hasChanged || hasEnded && progress.phase == copyFilling
		return hasEnded
	})
	if state.dueAt != 0 && s.CountStayingMembers(record) >= model.ReplicaCount {
		state.dueAt = 0
	}
	if len(record.Copies) == model.ReplicaCount {
		state.surplus = nil
	}
	s.hasChanged = s.hasChanged || state.previousPhase == requestAdmitted
}

// CountStayingMembers returns the number of record's members that are not to be replaced.
func (s *Scheduler) CountStayingMembers(record *model.Record) (count int) {
	for index := range record.Copies {
		if holder := &record.Copies[index]; holder.Role.IsMember() && !s.state.IsLeaving(holder) {
			count++
		}
	}
	return count
}

// PlanNewCopy requests a copy in place of one that is not expected back, or adds the admitted target to next. It reports
// whether it changed next.
func (s *Scheduler) PlanNewCopy(next *model.Record) (changed bool) {
	state := &s.partitions[next.Partition]
	s.updateProgress(next)
	state.move = nil
	for _, progress := range state.copies {
		if holder := next.FindCopy(progress.node); progress.phase == copyAbandoned && holder != nil && s.isStaying(holder) && s.runs.HoldsRole(holder) {
			*holder, changed = model.Copy{Node: holder.Node}, true
		}
	}
	dueAt, thirdDueAt := s.getReplacementTimes(next, false)
	if state.isThirdDue = s.leader.Now() >= thirdDueAt; !next.Sealed {
		dueAt = min(dueAt, thirdDueAt)
	}
	if s.leader.Now() < dueAt {
		if dueAt != math.MaxInt64 {
			state.wait = s.newCopyWait(next, dueAt)
			// A mass outage may end before dueAt.
			s.table.SchedulePlan(next.Partition, min(dueAt, s.leader.Now()+s.leader.GetDefinition().Settings.ReplaceAfter))
		}
		if !slices.ContainsFunc(state.copies, func(progress copyProgress) bool { return progress.isNew }) {
			state.dueAt = 0
		}
		return changed
	}
	state.dueAt = cmp.Or(state.dueAt, s.leader.Driver.GetWallTime())
	return s.requestCopy(next) || changed
}

// getReplacementTimes returns when record needs a new second copy and a new third, unless one of its copies advances first.
// Unless assumesMassOutage is set, a mass outage postpones the third only once it is due.
func (s *Scheduler) getReplacementTimes(record *model.Record, assumesMassOutage bool) (second, third time.Duration) {
	state, settings := &s.partitions[record.Partition], &s.leader.GetDefinition().Settings
	workingCount, stalledCount := 0, 0
	// After a mass outage the other nodes often return a moment after the first. The recovery's own waits run meanwhile.
	var loneSince time.Duration
	for index := range record.Copies {
		holder := &record.Copies[index]
		switch progress := state.findProgress(holder.Node); {
		case !s.isStaying(holder):
		case progress == nil || progress.isRunning():
			workingCount, loneSince = workingCount+1, max(loneSince, s.runs.GetSession(holder.Node).GetRegisteredAt(), s.nodes[holder.Node].returnedAt)
		case progress.phase == copyStalled:
			stalledCount++
		}
	}
	if workingCount == 0 && record.Sealed && !record.LastSeal().Approved { // After an approval, the operator has stopped waiting.
		loneSince = s.table.GetEntry(record.Partition).Stages.SealedAt
	}
	// findShortfall returns when fewer than neededCount copies work or are expected to. An empty one is not expected.
	findShortfall := func(neededCount int, getExpiry func(*copyProgress) time.Duration) time.Duration {
		if stalledCount >= maxStalledCount || workingCount >= neededCount {
			return math.MaxInt64
		}
		var expiries []time.Duration
		for index := range state.copies {
			if progress := &state.copies[index]; progress.phase == copyAbsent || progress.phase == copyStalled && !progress.isNew {
				expiries = append(expiries, getExpiry(progress))
			}
		}
		slices.Sort(expiries)
		if index := len(expiries) - (neededCount - workingCount); index >= 0 {
			return expiries[index]
		}
		return 0
	}
	neededCount := 2
	if s.table.GetEntry(record.Partition).IsRestoring {
		neededCount = 1 // One copy reads the store, and then supplies the others.
	}
	second = findShortfall(neededCount, func(progress *copyProgress) time.Duration {
		if seal := record.LastSeal(); record.Sealed && seal.Approved && seal.Position.Decree == 0 && progress.phase == copyAbsent {
			return 0 // The partition restarts empty, so the copy's return would save nothing.
		}
		return max(progress.advancedAt, loneSince) + min(settings.ReplaceLoneAfter, settings.ReplaceAfter)
	})
	return second, findShortfall(model.ReplicaCount, func(progress *copyProgress) time.Duration {
		delay, absentSince := settings.ReplaceAfter, progress.advancedAt
		if known := s.nodes[progress.node]; s.runs.IsAbsent(known.node) && s.runs.GetSession(known.node).GetInheritedAbsence() > 0 {
			absentSince = s.runs.GetSession(known.node).GetUnavailableSince() - s.runs.GetSession(known.node).GetInheritedAbsence()
		}
		if progress.isNew {
			delay = min(delay, settings.ReplaceLoneAfter) // Its return would save little.
		} else if s.runs.LacksThirdDisk(record) {
			delay = min(delay, settings.ReplaceLoneAfter) // The partition refuses values meanwhile.
		} else if assumesMassOutage || s.leader.Now() >= absentSince+delay && s.isMassOutage() {
			delay *= massOutageFactor
		}
		return absentSince + delay
	})
}

// isMassOutage reports whether so many nodes are down or impaired that they probably share a cause, and will return together.
func (s *Scheduler) isMassOutage() bool {
	downCount := 0
	for _, known := range s.nodes {
		isExpected := s.leader.Now()-s.runs.GetSession(known.node).GetUnavailableSince()+s.runs.GetSession(known.node).GetInheritedAbsence() < massOutageFactor*s.leader.GetDefinition().Settings.ReplaceAfter
		if (!s.runs.GetSession(known.node).MayBeAlive() || s.runs.IsImpaired(known.node)) && isExpected && !s.state.GetNode(known.node).Decommissioned {
			downCount++
		}
	}
	return downCount >= max(minMassOutageCount, len(s.nodes)/massOutageDivisor)
}

// requestCopy queues the request of next, or adds its target if it has been admitted. It reports whether it changed next.
func (s *Scheduler) requestCopy(next *model.Record) bool {
	state := &s.partitions[next.Partition]
	if state.previousPhase != requestAdmitted || !s.runs.MayBeTarget(state.target) {
		s.queueRequest(next)
		return false
	}
	isAdded := next.FindCopy(state.target) == nil
	if isAdded {
		s.runs.GetSession(state.target).AddPartition(next.Partition)
		next.Copies = append(next.Copies, model.Copy{Node: state.target})
	}
	state.copies = slices.DeleteFunc(state.copies, func(progress copyProgress) bool { return progress.node == state.target })
	state.copies = append(state.copies, copyProgress{node: state.target, isNew: true, advancedAt: s.leader.Now()})
	progress := state.findProgress(state.target)
	s.enterCopyPhase(next, progress, copyFilling)
	progress.source, progress.rank = state.source, state.request.Rank
	return isAdded
}

func (s *Scheduler) queueRequest(record *model.Record) {
	state := &s.partitions[record.Partition]
	if state.request == nil {
		state.request = &Request{}
	}
	request := state.request
	if state.previousPhase != requestQueued {
		request.Obstacle = ObstacleNone
	}
	*request = Request{
		group:     findSharedGroup(s.leader.GetDefinition().GetKeyMap(), record.Partition),
		Partition: record.Partition, Rank: s.getRank(record), Size: state.size, Sources: s.appendSources(nil, record), Obstacle: request.Obstacle,
	}
	for index := range record.Copies {
		holder := &record.Copies[index]
		request.Excluded = append(request.Excluded, holder.Node)
		switch progress := state.findProgress(holder.Node); {
		case !s.isStaying(holder):
		case progress == nil || progress.isRunning():
			request.Holders = append(request.Holders, holder.Node)
		case progress.phase == copyEmpty || progress.phase == copyAbandoned:
			request.EmptyHolders = append(request.EmptyHolders, holder.Node)
		}
	}
	if state.move != nil {
		request.Move = *state.move
	}
	if !state.isQueued {
		state.isQueued, s.queue = true, append(s.queue, request)
	}
	state.phase, s.hasChanged, s.isSorted = requestQueued, true, false
}

// getRank returns the rank of the next new copy of record.
func (s *Scheduler) getRank(record *model.Record) Rank {
	switch state := &s.partitions[record.Partition]; {
	case record.Sealed || len(s.appendSources(nil, record)) < 2: // An impaired member fails or delays every write.
		return NewRank(SecondCopy, state.writeRate, state.size)
	case state.move != nil:
		return NewRank(MovedCopy, 0, state.size)
	default:
		return NewRank(ThirdCopy, 0, state.size)
	}
}

// appendSources appends the nodes that hold all of record's partition: those that should supply a copy, or else all.
func (s *Scheduler) appendSources(sources []model.NodeID, record *model.Record) []model.NodeID {
	for index := range record.Copies {
		if holder := &record.Copies[index]; s.isComplete(record.Partition, holder) {
			sources = append(sources, holder.Node)
		}
	}
	if !slices.ContainsFunc(sources, s.runs.MayBeSource) {
		return sources
	}
	return slices.DeleteFunc(sources, func(node model.NodeID) bool { return !s.runs.MayBeSource(node) })
}

// AwaitsAdmission reports whether the copy on node gets no role in next, because it would fetch the whole partition.
func (s *Scheduler) AwaitsAdmission(next *model.Record, node model.NodeID) bool {
	if int(next.Partition) >= len(s.partitions) || !s.LacksCopy(node, next.Partition) {
		return false
	}
	record, state := s.leader.GetRecord(next.Partition), &s.partitions[next.Partition]
	grant, progress := record.FindCopy(node), state.findProgress(node)
	isAdmitted := grant == nil || s.runs.HoldsRole(grant) && grant.Role != model.RoleRetired
	if progress != nil && progress.isNew && progress.phase >= copyAbandoned {
		isAdmitted = progress.phase != copyAbandoned
	}
	// Without another node to assemble the partition, no source would ever be complete.
	hasSource := s.table.GetEntry(next.Partition).IsRestoring || slices.ContainsFunc(next.Copies, func(holder model.Copy) bool {
		return s.isComplete(next.Partition, &holder) || s.runs.CanStoreEntries(holder.Node) && !s.LacksCopy(holder.Node, next.Partition)
	})
	return !isAdmitted && state.getMaxSize(next) > maxUnadmittedSize && hasSource
}

// getMaxSize returns the bytes that an empty copy of record lacks, or math.MaxInt64 until a server has reported them.
func (s *partitionState) getMaxSize(record *model.Record) int64 {
	switch wasEmpty := record.LastSeal().Position.Decree == 0; {
	case wasEmpty && record.Sealed:
		return 0
	case !wasEmpty && s.size == 0:
		return math.MaxInt64
	default:
		return s.size
	}
}

// IsNewCopy reports whether the copy on node began without data. A recovery does not wait for it.
func (s *Scheduler) IsNewCopy(partition model.PartitionID, node model.NodeID) bool {
	progress := s.partitions[partition].findProgress(node)
	return progress != nil && progress.isNew && s.leader.GetRecord(partition).LastSeal().Position.Decree > 0
}
