package rereplication

import (
	"math/rand/v2"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// balanceDelay is the time from a change of a record or of a node to the next balancing.
const balanceDelay = 30 * time.Second

// maxPrimaryMoveCount bounds the records that one balancing changes, so that heartbeats never wait long.
const maxPrimaryMoveCount = 4096

// balanceState schedules the balancing.
type balanceState struct {
	// dueAt is 0 if nothing has changed since the last balancing.
	dueAt time.Duration
	// isPostponed is set while the balancing waits for a node that has just gone down. It does so only once in a row.
	isPostponed bool
	// misplaced caches a count over all partitions until misplacedUntil.
	misplaced      misplacement
	misplacedUntil time.Duration
}

// ScheduleBalancing follows a change of a record or of a node.
func (s *Scheduler) ScheduleBalancing() {
	if state := &s.balance; state.dueAt == 0 {
		state.dueAt = s.leader.Now() + balanceDelay
	}
}

// watchFreeSpace schedules a balancing if the last report of a node shows that it may be short of space. A disk fills without any change of a record.
func (s *Scheduler) watchFreeSpace(known *nodeState) {
	if s.balance.dueAt != 0 || s.leader.GetDefinition() == nil {
		return
	}
	session := s.runs.GetSession(known.node)
	node := Node{
		CopyCount: len(session.ListPartitions()), StoredBytes: session.GetStats().TableBytes, FreeBytes: known.report.GetAvailableBytes(),
		logLimits: newLogLimits(&s.leader.GetDefinition().Settings),
	}
	if node.isShortOfSpace() {
		s.ScheduleBalancing()
	}
}

// PlanBalance plans the moves that separate the copies of healthy partitions and give the live nodes their shares of
// them. When there is none, it balances their primaries.
func (s *Scheduler) PlanBalance() {
	state := &s.balance
	if state.dueAt == 0 || s.leader.Now() < state.dueAt || s.table.HasDirtyPartitions() || s.table.IsRecoveringMany() || s.runs.HasPresumedNodes() {
		return
	}
	// Free disk space or a node's health may permit a move later, without any change of a record.
	state.dueAt = s.leader.Now() + balanceDelay
	state.isPostponed = !state.isPostponed && slices.ContainsFunc(s.nodes, func(known *nodeState) bool {
		return !s.runs.GetSession(known.node).IsLive() && s.leader.Now()-s.runs.GetSession(known.node).GetUnavailableSince() < balanceDelay || s.runs.IsDraining(known.node)
	})
	if state.isPostponed || s.state.Policy.Paused || s.budget.isRepairing {
		return
	}
	groups, settledCount := s.listSettledGroups()
	for index := range s.partitions {
		partition := model.PartitionID(index)
		if planned := &s.partitions[index]; planned.move != nil {
			planned.move = nil
			s.table.MarkDirty(partition)
		}
	}
	s.viewExpiresAt = 0
	view := s.refreshView()
	random := rand.New(rand.NewPCG(s.leader.Stamp, uint64(s.leader.Now())))
	random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
	moves := view.BalanceCopies(groups)
	s.viewExpiresAt = 0 // The view counts moves that have not been admitted.
	for _, move := range moves {
		s.partitions[move.Partition].move = &move
		s.table.MarkDirty(move.Partition)
	}
	if len(moves) > 0 {
		return
	}
	groupCount := len(groups)
	groups = slices.DeleteFunc(groups, s.awaitsHandoff)
	moves = view.BalancePrimaries(groups, s.countPreferredPrimaries())
	for _, move := range moves[:min(len(moves), maxPrimaryMoveCount)] {
		next := metastate.NewEpoch(s.leader.GetRecord(move.Partition))
		from, to := next.FindCopy(move.From), next.FindCopy(move.To)
		*from, *to = *to, *from
		s.proposeRecord(next)
	}
	if len(moves) == 0 && settledCount == len(s.partitions) && len(groups) == groupCount && s.countMisplaced().count == 0 {
		state.dueAt = 0
	}
}

// awaitsHandoff reports whether a partition of group has another primary than the first member in its record.
func (s *Scheduler) awaitsHandoff(group Group) bool {
	return slices.ContainsFunc(group, func(unit Unit) bool {
		return slices.ContainsFunc(unit.Partitions, func(partition model.PartitionID) bool {
			copies := s.leader.GetRecord(partition).Copies
			return copies[slices.IndexFunc(copies, func(holder model.Copy) bool { return holder.Role.IsMember() })].Role != model.RolePrimary
		})
	})
}

// countPreferredPrimaries returns each node's number of primaries once every awaited copy has returned. A failover so causes no move
// that the return would undo.
func (s *Scheduler) countPreferredPrimaries() []int {
	counts := make([]int, len(s.nodes))
	for index := range s.partitions {
		record := s.leader.GetRecord(model.PartitionID(index))
		isSettled := s.CountStayingMembers(record) >= model.ReplicaCount
		if first := slices.IndexFunc(record.Copies, func(holder model.Copy) bool {
			return s.isStaying(&holder) && (holder.Role.IsMember() || !isSettled)
		}); first >= 0 {
			counts[record.Copies[first].Node]++
		}
	}
	return counts
}

// listSettledGroups returns the partitions for which listSettledMembers has a result, by slot group, and their number. It omits a group
// of which a partition is moving, whose settled ones would otherwise be planned apart from it.
func (s *Scheduler) listSettledGroups() (groups []Group, partitionCount int) {
	keyMap := s.leader.GetDefinition().GetKeyMap()
	groups = make([]Group, keyMap.GetGroupCount())
	var moving []int
	for partition := range model.PartitionID(len(s.partitions)) {
		if index, members := keyMap.FindGroup(partition), s.listSettledMembers(partition); members != nil {
			groups[index] = groups[index].addPartition(partition, members, s.partitions[partition].size)
			partitionCount++
		} else if len(s.leader.GetRecord(partition).Copies) > model.ReplicaCount {
			moving = append(moving, index)
		}
	}
	for _, index := range moving {
		groups[index] = nil
	}
	return slices.DeleteFunc(groups, func(group Group) bool { return group == nil }), partitionCount
}

// listSettledMembers returns the members of a healthy partition that has no other live copy and no change ahead, the
// primary first. Otherwise it returns nil.
func (s *Scheduler) listSettledMembers(partition model.PartitionID) (members []model.NodeID) {
	if s.table.GetEntry(partition).IsProposed() || s.table.GetActiveServer(partition) == nil || s.table.GetPartitionState(partition) != wire.StateHealthy {
		return nil
	}
	for _, holder := range s.leader.GetRecord(partition).Copies {
		switch {
		case holder.Role.IsMember() && (s.state.IsLeaving(&holder) || !s.runs.MayBeBackup(holder.Node)):
			return nil
		case holder.Role == model.RolePrimary:
			members = slices.Insert(members, 0, holder.Node)
		case holder.Role == model.RoleBackup:
			members = append(members, holder.Node)
		case holder.Role != model.RoleNone || s.runs.GetSession(holder.Node).MayBeAlive():
			return nil
		}
	}
	if len(members) != model.ReplicaCount {
		return nil
	}
	return members
}

// PlanMove requests the copy of the balancer's move, or starts the admitted move. It reports whether it changed next.
func (s *Scheduler) PlanMove(next *model.Record) bool {
	state := &s.partitions[next.Partition]
	if state.move == nil {
		return false
	}
	from := next.FindCopy(state.move.From)
	if from == nil || from.Role != model.RoleBackup || next.FindCopy(state.move.To) != nil {
		state.move = nil
		return false
	}
	if !s.requestCopy(next) {
		return false
	}
	next.FindCopy(from.Node).Leaving, state.move, state.surplus = true, nil, append(state.surplus, from.Node)
	return true
}

// PreferReturningCopies marks backups of next as leaving where a former copy that has returned is the better holder. That
// copy has only to catch up, and the balancer would otherwise copy it again after its deletion. It reports whether it
// changed next.
func (s *Scheduler) PreferReturningCopies(next *model.Record) (changed bool) {
	state := &s.partitions[next.Partition]
	var members, returning []model.NodeID
	for index := range next.Copies {
		switch holder := &next.Copies[index]; {
		case !s.isStaying(holder):
		case holder.Role.IsMember():
			members = append(members, holder.Node)
		case slices.Contains(state.surplus, holder.Node):
		case s.runs.MayBeTarget(holder.Node) && !s.LacksCopy(holder.Node, next.Partition) && !s.IsNewCopy(next.Partition, holder.Node):
			returning = append(returning, holder.Node)
		}
	}
	missingCount := max(0, model.ReplicaCount-len(members))
	if len(returning) <= missingCount || s.table.HasLostBlocks(next.Partition) {
		return false
	}
	members, returning = append(members, returning[:missingCount]...), returning[missingCount:]
	view := s.view
	if len(view) != len(s.nodes) || s.leader.Now() >= s.viewExpiresAt || !view[returning[0]].Available {
		view = s.refreshView()
	}
	for _, to := range returning {
		toIndex := slices.IndexFunc(next.Copies, func(holder model.Copy) bool { return holder.Node == to })
		surplus := to
		for index, from := range slices.Backward(next.Copies) {
			isReplacement := index > toIndex && index >= model.ReplicaCount
			if from.Role == model.RoleBackup && s.isStaying(&from) && view.IsBetterHolder(members, from.Node, to, isReplacement) {
				next.Copies[index].Leaving, members[slices.Index(members, from.Node)], surplus, changed = true, to, from.Node, true
				break
			}
		}
		view[surplus].RemoveCopy(state.size)
		state.surplus = append(state.surplus, surplus)
	}
	return changed
}

// CancelFailedMove keeps a leaving backup of next whose successor is absent or stalled, and reports whether it did.
func (s *Scheduler) CancelFailedMove(next *model.Record) bool {
	index := slices.IndexFunc(next.Copies, func(holder model.Copy) bool { return holder.Leaving })
	if index < 0 {
		return false
	}
	s.updateProgress(next)
	state, workingCount := &s.partitions[next.Partition], s.CountStayingMembers(next)
	for _, progress := range state.copies {
		if progress.isRunning() {
			workingCount++
		}
	}
	if workingCount >= model.ReplicaCount {
		return false
	}
	for _, progress := range state.copies {
		state.surplus = append(state.surplus, progress.node)
	}
	next.Copies[index].Leaving = false
	return true
}

// HasMove reports whether the balancer has planned to move a copy of partition.
func (s *Scheduler) HasMove(partition model.PartitionID) bool {
	return s.partitions[partition].move != nil
}
