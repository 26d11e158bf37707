package meta

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The planning of a partition decides whether it needs a new copy, and queues a request. admitCopies later gives the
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

// partitionRebuild is the leader's volatile knowledge of one partition's incomplete and missing copies.
type partitionRebuild struct {
	// size is the bytes of one copy, and writeRate the writes per second that the lone reader refuses, as last reported.
	size      int64
	writeRate float64
	copies    []copyProgress

	// request is valid unless phase is requestNone. Each planning withdraws it, and previousPhase is the phase before that.
	request              *rebuild.Request
	phase, previousPhase requestPhase
	// source and target are those of the admission.
	source, target model.NodeID
	// move is the balancer's plan, or nil.
	move *rebuild.Move
	// surplus lists the former copies that have lost against the members, until the record has no other copies.
	surplus []model.NodeID
	// unlisted lists the nodes that have reported a copy which the record lacks.
	unlisted []model.NodeID
	// isThirdDue is set if the partition needs a third copy, now or as soon as it has its second.
	isThirdDue bool
	// dueAt starts the deadline of the new copies, in Unix nanoseconds, or is 0.
	dueAt int64
	// isQueued and isActive tell whether rebuildState.queue and rebuildState.active list the partition.
	isQueued, isActive bool
}

// resetRebuildPlan begins the planning of record. It ends what that planning has to confirm.
func (l *Leader) resetRebuildPlan(record *model.Record) {
	state := &l.partitions[record.Partition].rebuild
	state.previousPhase, state.phase = state.phase, requestNone
	l.markMembersAsHolding(record)
	hasAllMembers := len(state.copies) > 0 && l.countStayingMembers(record) >= model.ReplicaCount
	state.copies = slices.DeleteFunc(state.copies, func(progress copyProgress) bool {
		hasEnded := hasAllMembers || !l.isIncomplete(record.Partition, record.FindCopy(progress.node))
		l.rebuild.hasChanged = l.rebuild.hasChanged || hasEnded && progress.phase == copyFilling
		return hasEnded
	})
	if state.dueAt != 0 && l.countStayingMembers(record) >= model.ReplicaCount {
		state.dueAt = 0
	}
	if len(record.Copies) == model.ReplicaCount {
		state.surplus = nil
	}
	l.rebuild.hasChanged = l.rebuild.hasChanged || state.previousPhase == requestAdmitted
}

func (l *Leader) countStayingMembers(record *model.Record) (count int) {
	for index := range record.Copies {
		if holder := &record.Copies[index]; holder.Role.IsMember() && !l.planner.IsLeaving(holder) {
			count++
		}
	}
	return count
}

// planNewCopy requests a copy in place of one that is not expected back, or adds the admitted target to next. It reports
// whether it changed next.
func (l *Leader) planNewCopy(next *model.Record) (changed bool) {
	state := &l.partitions[next.Partition].rebuild
	l.updateProgress(next)
	state.move = nil
	for _, progress := range state.copies {
		if holder := next.FindCopy(progress.node); progress.phase == copyAbandoned && holder != nil && l.isStaying(holder) && l.holdsRole(holder) {
			*holder, changed = model.Copy{Node: holder.Node}, true
		}
	}
	dueAt, thirdDueAt := l.getReplacementTimes(next)
	if state.isThirdDue = l.now >= thirdDueAt; !next.Sealed {
		dueAt = min(dueAt, thirdDueAt)
	}
	if l.now < dueAt {
		if dueAt != math.MaxInt64 {
			// A mass outage may end before dueAt.
			l.schedulePlan(next.Partition, min(dueAt, l.now+l.cluster.Settings.ReplaceAfter))
		}
		if !slices.ContainsFunc(state.copies, func(progress copyProgress) bool { return progress.isNew }) {
			state.dueAt = 0
		}
		return changed
	}
	state.dueAt = cmp.Or(state.dueAt, l.driver.GetWallTime())
	return l.requestCopy(next) || changed
}

// getReplacementTimes returns when record needs a new second copy and a new third, unless one of its copies advances first.
func (l *Leader) getReplacementTimes(record *model.Record) (second, third time.Duration) {
	state, settings := &l.partitions[record.Partition], &l.cluster.Settings
	workingCount, stalledCount := 0, 0
	// After a mass outage the other nodes often start a moment after the first. An open record with one working copy is
	// sealed again at each timeout of its other member, so its seal postpones nothing.
	var loneSince time.Duration
	if record.Sealed {
		loneSince = state.Stages.SealedAt
	}
	for index := range record.Copies {
		holder := &record.Copies[index]
		switch progress := state.rebuild.findProgress(holder.Node); {
		case !l.isStaying(holder):
		case progress == nil:
			workingCount, loneSince = workingCount+1, max(loneSince, l.getSession(holder.Node).registeredAt)
		case progress.isRunning():
			workingCount++
		case progress.phase == copyStalled:
			stalledCount++
		}
	}
	// findShortfall returns when fewer than neededCount copies work or are expected to. An empty one is not expected.
	findShortfall := func(neededCount int, getExpiry func(*copyProgress) time.Duration) time.Duration {
		if stalledCount >= maxStalledCount || workingCount >= neededCount {
			return math.MaxInt64
		}
		var expiries []time.Duration
		for index := range state.rebuild.copies {
			if progress := &state.rebuild.copies[index]; progress.phase == copyAbsent || progress.phase == copyStalled && !progress.isNew {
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
	if state.IsRestoring {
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
		if session := l.getSession(progress.node); l.isAbsent(session.node) && session.absence.duration > 0 {
			absentSince = session.unavailableSince - session.absence.duration
		}
		if progress.isNew {
			delay = min(delay, settings.ReplaceLoneAfter) // Its return would save little.
		} else if l.now >= absentSince+delay && l.isMassOutage() {
			delay *= massOutageFactor
		}
		return absentSince + delay
	})
}

// isMassOutage reports whether so many nodes are down that they probably share a cause, and will return together.
func (l *Leader) isMassOutage() bool {
	downCount := 0
	for _, session := range l.sessions {
		isExpected := l.now-session.unavailableSince+session.absence.duration < massOutageFactor*l.cluster.Settings.ReplaceAfter
		if !session.mayBeAlive() && isExpected && !l.state.GetNode(session.node).Decommissioned {
			downCount++
		}
	}
	return downCount >= max(minMassOutageCount, len(l.sessions)/massOutageDivisor)
}

// requestCopy queues the request of next, or adds its target if it has been admitted. It reports whether it changed next.
func (l *Leader) requestCopy(next *model.Record) bool {
	state := &l.partitions[next.Partition].rebuild
	if state.previousPhase != requestAdmitted || !l.mayBeTarget(state.target) {
		l.queueRequest(next)
		return false
	}
	isAdded := next.FindCopy(state.target) == nil
	if isAdded {
		l.getSession(state.target).addPartition(next.Partition)
		next.Copies = append(next.Copies, model.Copy{Node: state.target})
	}
	state.copies = slices.DeleteFunc(state.copies, func(progress copyProgress) bool { return progress.node == state.target })
	state.copies = append(state.copies, copyProgress{node: state.target, isNew: true, advancedAt: l.now})
	progress := state.findProgress(state.target)
	l.enterCopyPhase(next, progress, copyFilling)
	progress.source, progress.rank = state.source, state.request.Rank
	return isAdded
}

func (l *Leader) queueRequest(record *model.Record) {
	state := &l.partitions[record.Partition].rebuild
	if state.request == nil {
		state.request = &rebuild.Request{}
	}
	request := state.request
	if state.previousPhase != requestQueued {
		request.Obstacle = rebuild.ObstacleNone
	}
	*request = rebuild.Request{
		Partition: record.Partition, Rank: l.getRank(record), Size: state.size, Sources: l.appendSources(nil, record), Obstacle: request.Obstacle,
	}
	for index := range record.Copies {
		holder := &record.Copies[index]
		request.Excluded = append(request.Excluded, holder.Node)
		switch progress := state.findProgress(holder.Node); {
		case !l.isStaying(holder):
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
		state.isQueued, l.rebuild.queue = true, append(l.rebuild.queue, request)
	}
	state.phase, l.rebuild.hasChanged, l.rebuild.isSorted = requestQueued, true, false
}

// getRank returns the rank of the next new copy of record.
func (l *Leader) getRank(record *model.Record) rebuild.Rank {
	switch state := &l.partitions[record.Partition].rebuild; {
	case record.Sealed || len(l.appendSources(nil, record)) < 2: // An impaired member fails or delays every write.
		return rebuild.NewRank(rebuild.SecondCopy, state.writeRate, state.size)
	case state.move != nil:
		return rebuild.NewRank(rebuild.MovedCopy, 0, state.size)
	default:
		return rebuild.NewRank(rebuild.ThirdCopy, 0, state.size)
	}
}

// appendSources appends the nodes that hold all of record's partition: those that should supply a copy, or else all.
func (l *Leader) appendSources(sources []model.NodeID, record *model.Record) []model.NodeID {
	for index := range record.Copies {
		if holder := &record.Copies[index]; l.isComplete(record.Partition, holder) {
			sources = append(sources, holder.Node)
		}
	}
	if !slices.ContainsFunc(sources, l.mayBeSource) {
		return sources
	}
	return slices.DeleteFunc(sources, func(node model.NodeID) bool { return !l.mayBeSource(node) })
}

// awaitsAdmission reports whether the copy on node gets no role in next, because it would fetch the whole partition.
func (l *Leader) awaitsAdmission(next *model.Record, node model.NodeID) bool {
	if int(next.Partition) >= len(l.partitions) || !l.lacksCopy(node, next.Partition) {
		return false
	}
	record, state := l.getRecord(next.Partition), &l.partitions[next.Partition].rebuild
	grant, progress := record.FindCopy(node), state.findProgress(node)
	isAdmitted := grant == nil || l.holdsRole(grant) && grant.Role != model.RoleRetired
	if progress != nil && progress.isNew && progress.phase >= copyAbandoned {
		isAdmitted = progress.phase != copyAbandoned
	}
	// Without another node to assemble the partition, no source would ever be complete.
	hasSource := l.partitions[next.Partition].IsRestoring || slices.ContainsFunc(next.Copies, func(holder model.Copy) bool {
		return l.isComplete(next.Partition, &holder) || l.canStoreEntries(holder.Node) && !l.lacksCopy(holder.Node, next.Partition)
	})
	return !isAdmitted && state.getMaxSize(next) > maxUnadmittedSize && hasSource
}

// getMaxSize returns the bytes that an empty copy of record lacks, or math.MaxInt64 until a server has reported them.
func (s *partitionRebuild) getMaxSize(record *model.Record) int64 {
	switch wasEmpty := record.LastSeal().Position.Decree == 0; {
	case wasEmpty && record.Sealed:
		return 0
	case !wasEmpty && s.size == 0:
		return math.MaxInt64
	default:
		return s.size
	}
}

// isNewCopy reports whether the copy on node began without data. A recovery does not wait for it.
func (l *Leader) isNewCopy(partition model.PartitionID, node model.NodeID) bool {
	progress := l.partitions[partition].rebuild.findProgress(node)
	return progress != nil && progress.isNew && l.getRecord(partition).LastSeal().Position.Decree > 0
}
