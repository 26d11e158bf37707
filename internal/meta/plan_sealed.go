package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

const (
	// openDelay is how long two complete replicas wait for a third that is assembling, which saves it the
	// learner's path. firstOpenDelay replaces it for a new partition.
	openDelay      = 50 * time.Millisecond
	firstOpenDelay = 2 * time.Second
	// suspectedOpenDelay replaces it if the second replica is a former primary that its backups did not answer.
	suspectedOpenDelay = time.Second
	// readerDelay is how long one complete replica waits for a second before it becomes the lone reader.
	readerDelay = 200 * time.Millisecond
	// thirdAssemblerDelay is how long a mass recovery relies on two copies of a partition to become complete.
	thirdAssemblerDelay = time.Second
)

// planSealed has a sealed partition assembled, and then serves it from one replica or opens it with two.
func (l *Leader) planSealed(record *proto.Record) {
	state := &l.partitions[record.Partition]
	// complete lists the replicas at the seal, the best primary first. writable is those with disk space.
	var complete, writable []*proto.Copy
	var completedAt time.Duration
	assemblingCount := 0
	for index := range record.Copies {
		holder := &record.Copies[index]
		switch request := state.findRequest(proto.ChangeAssembled, holder); {
		case !l.holdsRole(holder) || !l.getSession(holder.Node).live || l.hasLocalError(holder):
		case holder.Role == proto.RoleReader:
			complete = append(complete, holder)
		case request != nil:
			complete, completedAt = append(complete, holder), max(completedAt, request.receivedAt)
		case l.canStoreEntries(holder.Node):
			assemblingCount++
		}
	}
	reader := record.FindServer()
	isReaderUnusable := reader != nil && l.hasLocalError(reader)
	if len(complete) == 0 && !isReaderUnusable && !l.isSealReachable(record) {
		return
	}
	slices.SortStableFunc(complete, func(a, b *proto.Copy) int { return l.rankPrimary(state, a) - l.rankPrimary(state, b) })
	for _, holder := range complete {
		if l.canStoreEntries(holder.Node) {
			writable = append(writable, holder)
		}
	}

	state.advancing = true
	var successor *proto.Copy
	if len(writable) >= 2 {
		successor = writable[0]
	} else if len(complete) > 0 {
		successor = complete[0]
	}
	next := newEpoch(record)
	switch {
	case isReaderUnusable || reader != nil && successor != nil && successor != reader:
		// A reader that is replaced must first be recorded as a lease holder.
		next.FindCopy(reader.Node).Role = proto.RoleAssembler
		l.grantRole(next, proto.RoleAssembler)
		l.proposeRecord(next, nil)
	case len(writable) >= 2:
		delay := openDelay
		if len(record.WriteSet) == 0 {
			delay = firstOpenDelay
		} else if writable[1].Run == state.avoidPrimary {
			delay = suspectedOpenDelay
		}
		hasAllCopies := assemblingCount == 0 || len(writable) >= proto.ReplicaCount && state.preferPrimary == 0
		if (hasAllCopies || l.hasPassed(record.Partition, completedAt+delay)) && l.areLeasesOver(record, successor.Run) {
			l.proposeOpen(record, writable)
		}
	default:
		// In a mass recovery, a third assembler would cost a record and a connection before the partition is writable.
		hasEnough := len(writable)+assemblingCount >= 2 && l.isRecoveringMany() &&
			!l.hasPassed(record.Partition, state.changedAt+thirdAssemblerDelay)
		added := !hasEnough && l.addAssemblers(next, len(complete) > 0 || record.LastSeal().Position.Decree == 0)
		switch {
		case added:
			l.proposeRecord(next, nil)
		case successor == nil || successor == reader:
			state.advancing = assemblingCount > 0
		case (assemblingCount == 0 || l.hasPassed(record.Partition, completedAt+readerDelay)) && l.areLeasesOver(record, successor.Run):
			next.FindCopy(successor.Node).Role, next.LeaseHolders = proto.RoleReader, nil
			l.proposeRecord(next, &Event{Kind: EventReader, Reason: "one replica holds the sealed position"})
		}
	}
}

func (l *Leader) hasLocalError(holder *proto.Copy) bool {
	return l.getSession(holder.Node).stats.LocalError != ""
}

// rankPrimary orders the candidates for the primary role: lower is better, and ties keep the order of the
// record. The lone reader comes first, because then no lease has to end.
func (l *Leader) rankPrimary(state *partitionState, holder *proto.Copy) int {
	isSuspected := holder.Run == state.avoidPrimary && holder.Role != proto.RoleReader
	switch {
	case holder.Run == state.preferPrimary:
		return -1
	case isSuspected || l.state.GetNode(holder.Node).Decommissioned || l.isDraining(holder.Node):
		return 2
	case holder.Role == proto.RoleReader:
		return 0
	default:
		return 1
	}
}

// addAssemblers gives the role to live copies that lack it, and to new nodes when a complete replica can
// supply them. It reports whether it changed next.
func (l *Leader) addAssemblers(next *proto.Record, hasSource bool) bool {
	added := hasSource && l.addReplacements(next)
	return l.grantRole(next, proto.RoleAssembler) || added
}

// isSealReachable reports whether the live nodes are proven to hold the sealed position between them, and
// may be used. Until then no role is granted, so the epoch, and with it a loss report's token, stays the same.
func (l *Leader) isSealReachable(record *proto.Record) bool {
	state := &l.partitions[record.Partition]
	if state.proven && !slices.ContainsFunc(state.provenBy, func(survivor proto.Copy) bool { return !l.holdsRole(&survivor) }) {
		return true
	}
	state.proven = false
	if len(record.WriteSet) == 0 {
		return true // The partition has never been open, so it is empty.
	}
	if !l.mayRecover(record.Partition) {
		return false
	}
	decision, _, incomplete := l.collectEvidence(record, "")
	state.advancing = incomplete
	if decision.Problem != recovery.ProblemNone {
		return false
	}
	l.markProven(record.Partition, &decision)
	return true
}

// proposeOpen records the write set, of which the first member is the primary. Other live copies become learners.
func (l *Leader) proposeOpen(record *proto.Record, writable []*proto.Copy) {
	state, next := &l.partitions[record.Partition], newEpoch(record)
	revokeRoles(next)
	if len(writable) > 2 {
		// A former primary that no backup answered would stall the next one. As a learner it has to prove that it is reachable.
		backups := slices.DeleteFunc(writable[1:], func(holder *proto.Copy) bool { return holder.Run == state.avoidPrimary })
		writable = writable[:1+len(backups)]
	}
	for index, member := range writable[:min(len(writable), proto.ReplicaCount)] {
		role := proto.RoleBackup
		if index == 0 {
			role = proto.RolePrimary
		}
		l.assignRole(next, next.FindCopy(member.Node), role)
	}
	setWriteSet(next)
	if len(next.WriteSet) < proto.ReplicaCount && !l.isRecoveringMany() {
		l.grantRole(next, proto.RoleLearner)
	}
	next.Sealed, next.Ballot, next.LeaseHolders = false, l.issueBallot(record), nil
	next.DecreeLimit = max(record.LastSeal().Position.Decree, record.LostThrough) + proto.MinDecreeLead
	state.proven, state.provenBy, state.stages.assembledAt = false, nil, l.now
	state.avoidPrimary, state.preferPrimary, state.salvagingPrimary = 0, 0, state.preferPrimary
	l.proposeRecord(next, &Event{Kind: EventOpen, Reason: "the write set holds the sealed position"})
}
