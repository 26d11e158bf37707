package planner

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// readerDelay is how long one complete replica waits for a second before it becomes the lone reader.
	readerDelay = 200 * time.Millisecond
	// thirdAssemblerDelay is how long a mass recovery relies on two copies of a partition to become complete.
	thirdAssemblerDelay = time.Second
)

// planSealed has a sealed partition assembled, and then serves it from one replica or opens it with two.
func (p *Planner) planSealed(record *model.Record) {
	// complete lists the replicas at the seal, the best primary first. writable is those with disk space, and the ready copies.
	var complete []*model.Copy
	var completedAt time.Duration
	assemblingCount := 0
	for index := range record.Copies {
		holder := &record.Copies[index]
		switch request := p.FindRequest(wire.ChangeAssembled, holder); {
		case !p.HoldsRole(*holder) || !p.IsLive(holder.Node) || p.HasLocalError(holder.Node):
		case holder.Role == model.RoleReader:
			complete = append(complete, holder)
		case request != nil:
			complete, completedAt = append(complete, holder), max(completedAt, request.ReceivedAt)
		case record.FindServer() != nil && p.IsNewCopy(record.Partition, holder.Node):
		case p.CanStoreEntries(holder.Node):
			assemblingCount++
		}
	}
	p.IsRestoring = p.IsRestoring && len(complete) == 0
	reader := record.FindServer()
	if reader != nil && p.isPresumed(*reader) {
		return
	}
	p.IsCopying = reader != nil && slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return holder.Second && p.HoldsRole(holder) })
	isReaderUnusable := reader != nil && p.HasLocalError(reader.Node)
	if len(complete) == 0 && !isReaderUnusable && !p.isSealReachable(record) {
		return
	}
	comparePrimaries := func(a, b *model.Copy) int { return p.comparePrimaries(record, a, b) }
	slices.SortFunc(complete, comparePrimaries)
	writable, awaitsEvidence := p.collectReadyCopies(record)
	if awaitsEvidence {
		assemblingCount, completedAt = assemblingCount+1, max(completedAt, p.Round.answeredAt)
	}
	for _, holder := range complete {
		if p.CanStoreEntries(holder.Node) {
			writable = append(writable, holder)
		}
	}
	slices.SortFunc(writable, comparePrimaries)

	p.enterPhase(record, PhaseAssembling)
	if len(writable) >= 2 && p.awaitUnfencedPrimary(record, writable) {
		writable = writable[:1]
	}
	var successor *model.Copy
	if len(writable) >= 2 {
		successor = writable[0]
	} else if len(complete) > 0 {
		successor = complete[0]
	}
	next := metastate.NewEpoch(record)
	switch {
	case isReaderUnusable || reader != nil && successor != nil && successor != reader:
		// A reader that is replaced must first be recorded as a lease holder.
		next.FindCopy(reader.Node).Role = model.RoleAssembler
		p.grantRole(next, model.RoleAssembler)
		p.proposeRecord(next, nil)
	case len(writable) >= 2:
		p.planOpening(record, next, writable, assemblingCount, completedAt)
	default:
		// In a mass recovery, a third assembler would cost a record and a connection before the partition is writable.
		hasEnough := len(writable)+assemblingCount >= 2 && p.IsRecoveringMany() && p.Now < p.ChangedAt+thirdAssemblerDelay
		if hasEnough {
			p.setDeadline(p.ChangedAt + thirdAssemblerDelay)
		}
		p.shortage = shortage{append(p.shortage.complete[:0], complete...), successor, completedAt, assemblingCount}
		mayAdd := !hasEnough && !awaitsEvidence
		// A new copy needs a source: a complete replica, the archive, or an empty history.
		if mayAdd && (len(complete) > 0 || p.IsRestoring || record.LastSeal().Position.Decree == 0) {
			p.actions.Step, p.actions.Draft = StepNewCopy, next
		} else {
			p.planShortage(record, next, mayAdd && p.grantRole(next, model.RoleAssembler))
		}
	}
}

// shortage describes a sealed partition with fewer than two writable copies.
type shortage struct {
	complete []*model.Copy
	// successor is the best of complete, or nil.
	successor       *model.Copy
	completedAt     time.Duration
	assemblingCount int
}

// planShortage proposes next if assemblers were added to it. Otherwise it awaits a second replica, or appoints the lone reader.
func (p *Planner) planShortage(record, next *model.Record, added bool) {
	successor, reader := p.shortage.successor, record.FindServer()
	switch completedAt, assemblingCount := p.shortage.completedAt, p.shortage.assemblingCount; {
	case added:
		p.IsCopying = reader != nil && slices.ContainsFunc(next.Copies, func(holder model.Copy) bool {
			return p.HoldsRole(holder) && p.IsNewCopy(record.Partition, holder.Node)
		})
		p.proposeRecord(next, nil)
	case successor == nil || successor == reader:
		p.enterPhaseIf(assemblingCount > 0 || p.IsRestoring, record, PhaseAssembling)
	case assemblingCount > 0 && p.Now < completedAt+readerDelay:
		p.setDeadline(completedAt + readerDelay)
	case record.LastSeal().Approved && p.awaitUnfencedPrimary(record, p.shortage.complete):
		// No mark holder keeps the old write set from committing.
	case !p.awaitLeases(record, successor.Run):
		next.FindCopy(successor.Node).Role, next.LeaseHolders = model.RoleReader, nil
		p.proposeRecord(next, &metastate.Event{Kind: metastate.EventReader, Reason: "one replica holds the sealed position"})
	}
}

// isSealReachable reports whether the live nodes are proven to hold the sealed position between them, and
// may be used. Until then no role is granted, so the epoch, and with it a loss report's token, stays the same.
func (p *Planner) isSealReachable(record *model.Record) bool {
	if p.proven && !slices.ContainsFunc(p.provenBy, func(survivor model.Copy) bool { return !p.HoldsRole(survivor) }) {
		return true
	}
	p.proven = false
	if len(record.WriteSet) == 0 && record.LastSeal().Position.Decree == 0 {
		return true // The partition has never been open, so it is empty.
	}
	if !p.IsRestoring && !p.MayRecover(record.Partition) {
		return false
	}
	decision, _, incomplete := p.collectEvidence(record, "")
	p.enterPhaseIf(incomplete, record, PhaseFencing)
	if decision.Problem != recovery.ProblemNone {
		return false
	}
	p.markProven(&decision)
	return true
}
