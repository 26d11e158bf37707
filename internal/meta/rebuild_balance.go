package meta

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// balanceDelay is the time from a change of a record or of a node to the next balancing.
const balanceDelay = 30 * time.Second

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

func (l *Leader) scheduleBalancing() {
	if state := &l.rebuild.balance; state.dueAt == 0 {
		state.dueAt = l.now + balanceDelay
	}
}

// planBalance plans the moves that separate the copies of healthy partitions and give the live nodes their shares of
// them. When there is none and every partition is healthy, it balances the primaries.
func (l *Leader) planBalance() {
	state := &l.rebuild.balance
	if state.dueAt == 0 || l.now < state.dueAt || len(l.dirty) > 0 || l.isRecoveringMany() || l.hasPresumedNodes() {
		return
	}
	// Free disk space or a node's health may permit a move later, without any change of a record.
	state.dueAt = l.now + balanceDelay
	state.isPostponed = !state.isPostponed && slices.ContainsFunc(l.sessions, func(session *session) bool {
		return !session.isLive() && l.now-session.unavailableSince < balanceDelay || l.isDraining(session.node)
	})
	if state.isPostponed || l.state.Policy.Paused || l.rebuild.budget.isRepairing {
		return
	}
	var partitions []rebuild.Partition
	for index := range l.partitions {
		partition := model.PartitionID(index)
		if members := l.listSettledMembers(partition); members != nil {
			partitions = append(partitions, rebuild.Partition{ID: partition, Holders: members, Size: l.partitions[index].rebuild.size})
		}
		if planned := &l.partitions[index].rebuild; planned.move != nil {
			planned.move = nil
			l.markDirty(partition)
		}
	}
	l.rebuild.viewExpiresAt = 0
	view := l.refreshView()
	random := rand.New(rand.NewPCG(l.stamp, uint64(l.now)))
	random.Shuffle(len(partitions), func(a, b int) { partitions[a], partitions[b] = partitions[b], partitions[a] })
	moves := view.BalanceCopies(partitions)
	l.rebuild.viewExpiresAt = 0 // The view counts moves that have not been admitted.
	for _, move := range moves {
		l.partitions[move.Partition].rebuild.move = &move
		l.markDirty(move.Partition)
	}
	awaitsHandoff := func(partition rebuild.Partition) bool {
		copies := l.getRecord(partition.ID).Copies
		return copies[slices.IndexFunc(copies, func(holder model.Copy) bool { return holder.Role.IsMember() })].Role != model.RolePrimary
	}
	if len(moves) > 0 || len(partitions) < len(l.partitions) || slices.ContainsFunc(partitions, awaitsHandoff) {
		return
	}
	moves = view.BalancePrimaries(partitions)
	for _, move := range moves[:min(len(moves), maxPlanCount)] {
		next := metastate.NewEpoch(l.getRecord(move.Partition))
		from, to := next.FindCopy(move.From), next.FindCopy(move.To)
		*from, *to = *to, *from
		l.proposeRecord(next, nil)
	}
	if len(moves) == 0 && l.countMisplaced().count == 0 {
		state.dueAt = 0
	}
}

// listSettledMembers returns the members of a healthy partition that has no other live copy and no change ahead, the
// primary first. Otherwise it returns nil.
func (l *Leader) listSettledMembers(partition model.PartitionID) (members []model.NodeID) {
	if l.partitions[partition].proposed || l.getActiveServer(partition) == nil || l.GetPartitionState(partition) != wire.StateHealthy {
		return nil
	}
	for _, holder := range l.getRecord(partition).Copies {
		switch {
		case holder.Role.IsMember() && (l.planner.IsLeaving(&holder) || !l.mayBeBackup(holder.Node)):
			return nil
		case holder.Role == model.RolePrimary:
			members = slices.Insert(members, 0, holder.Node)
		case holder.Role == model.RoleBackup:
			members = append(members, holder.Node)
		case holder.Role != model.RoleNone || l.getSession(holder.Node).mayBeAlive():
			return nil
		}
	}
	if len(members) != model.ReplicaCount {
		return nil
	}
	return members
}

// planMove requests the copy of the balancer's move, or starts the admitted move. It reports whether it changed next.
func (l *Leader) planMove(next *model.Record) bool {
	state := &l.partitions[next.Partition].rebuild
	if state.move == nil {
		return false
	}
	from := next.FindCopy(state.move.From)
	if from == nil || from.Role != model.RoleBackup || next.FindCopy(state.move.To) != nil {
		state.move = nil
		return false
	}
	if !l.requestCopy(next) {
		return false
	}
	next.FindCopy(from.Node).Leaving, state.move, state.surplus = true, nil, append(state.surplus, from.Node)
	return true
}

// preferReturningCopies marks backups of next as leaving where a former copy that has returned is the better holder. That
// copy has only to catch up, and the balancer would otherwise copy it again after its deletion. It reports whether it
// changed next.
func (l *Leader) preferReturningCopies(next *model.Record) (changed bool) {
	state := &l.partitions[next.Partition].rebuild
	var members, returning []model.NodeID
	for index := range next.Copies {
		switch holder := &next.Copies[index]; {
		case !l.isStaying(holder):
		case holder.Role.IsMember():
			members = append(members, holder.Node)
		case slices.Contains(state.surplus, holder.Node):
		case l.mayBeTarget(holder.Node) && !l.lacksCopy(holder.Node, next.Partition) && !l.isNewCopy(next.Partition, holder.Node):
			returning = append(returning, holder.Node)
		}
	}
	missingCount := max(0, model.ReplicaCount-len(members))
	if len(returning) <= missingCount || l.hasLostBlocks(next.Partition) {
		return false
	}
	members, returning = append(members, returning[:missingCount]...), returning[missingCount:]
	view := l.rebuild.view
	if len(view) != len(l.sessions) || l.now >= l.rebuild.viewExpiresAt || !view[returning[0]].Available {
		view = l.refreshView()
	}
	for _, to := range returning {
		toIndex := slices.IndexFunc(next.Copies, func(holder model.Copy) bool { return holder.Node == to })
		surplus := to
		for index, from := range slices.Backward(next.Copies) {
			isReplacement := index > toIndex && index >= model.ReplicaCount
			if from.Role == model.RoleBackup && l.isStaying(&from) && view.IsBetterHolder(members, from.Node, to, isReplacement) {
				next.Copies[index].Leaving, members[slices.Index(members, from.Node)], surplus, changed = true, to, from.Node, true
				break
			}
		}
		view[surplus].RemoveCopy(state.size)
		state.surplus = append(state.surplus, surplus)
	}
	return changed
}

// cancelFailedMove keeps a leaving backup of next whose successor is absent or stalled, and reports whether it did.
func (l *Leader) cancelFailedMove(next *model.Record) bool {
	index := slices.IndexFunc(next.Copies, func(holder model.Copy) bool { return holder.Leaving })
	if index < 0 {
		return false
	}
	l.updateProgress(next)
	state, workingCount := &l.partitions[next.Partition].rebuild, l.countStayingMembers(next)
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
