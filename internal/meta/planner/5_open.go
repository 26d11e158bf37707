package planner

import (
	"cmp"
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// openDelay is how long two complete replicas wait for a third that is assembling, which saves it the
	// learner's path. firstOpenDelay replaces it for a new partition.
	openDelay      = 50 * time.Millisecond
	firstOpenDelay = 2 * time.Second
	// impairedOpenDelay replaces it if one of the two is impaired.
	impairedOpenDelay = time.Second
	// In a mass recovery, further nodes are expected for nodeReturnWindow after one has returned, and the evidence of those
	// that have returned for returnedEvidenceWindow.
	nodeReturnWindow       = 200 * time.Millisecond
	returnedEvidenceWindow = time.Second
)

// planOpening opens a sealed record with the two or more copies in writable, of which the last was complete at completedAt. It
// waits briefly for the assemblingCount others, and then for the end of earlier leases.
func (p *Planner) planOpening(record, next *model.Record, writable []*model.Copy, assemblingCount int, completedAt time.Duration) {
	p.enterPhase(record, PhaseOpening)
	delay := openDelay
	if len(record.WriteSet) == 0 {
		delay = firstOpenDelay
	} else if p.IsImpaired(writable[1].Node) {
		delay = impairedOpenDelay
	}
	hasAllCopies := assemblingCount == 0 || len(writable) >= model.ReplicaCount
	deadline := p.getThirdCopyDeadline(record, len(writable))
	if !hasAllCopies {
		deadline = max(deadline, completedAt+delay)
	}
	if p.Now < deadline {
		p.setDeadline(deadline)
	} else if !p.awaitLeases(record, writable[0].Run) {
		p.proposeOpen(next, writable, nil)
	}
}

// getThirdCopyDeadline returns until when an opening with readyCount copies waits for a node that is probably returning with the
// others of a mass recovery, or 0. As a learner, its copy would cost two more records.
func (p *Planner) getThirdCopyDeadline(record *model.Record, readyCount int) time.Duration {
	if readyCount >= model.ReplicaCount || p.Round == nil || !p.IsRecoveringMany() {
		return 0
	}
	switch limit := p.Round.answeredAt + EvidenceTimeout; {
	case p.Round.IsIncomplete():
		return min(limit, p.NodeReturnedAt+returnedEvidenceWindow)
	case slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return !p.IsLive(holder.Node) }):
		return min(limit, p.NodeReturnedAt+nodeReturnWindow)
	default:
		return 0
	}
}

// proposeOpen records the write set, of which the first member is the primary. Other live copies become learners.
// next is a sealed successor of the current record. seal is nil if that is sealed too.
func (p *Planner) proposeOpen(next *model.Record, writable []*model.Copy, seal *metastate.Event) {
	metastate.RevokeRoles(next)
	// An impaired replica joins only as one of the two that every write needs (I1).
	optional := slices.DeleteFunc(writable[2:], func(holder *model.Copy) bool { return p.IsImpaired(holder.Node) })
	writable = writable[:2+len(optional)]
	members := writable[:min(len(writable), model.ReplicaCount)]
	for index, member := range members {
		role := model.RoleBackup
		if index == 0 {
			role = model.RolePrimary
		}
		p.State.AssignRole(next, next.FindCopy(member.Node), role)
	}
	metastate.SetWriteSet(next)
	metastate.RecordMissedSeal(next)
	if len(next.WriteSet) < model.ReplicaCount && !p.IsRecoveringMany() {
		p.grantRole(next, model.RoleLearner)
	}
	next.Sealed, next.Ballot, next.LeaseHolders = false, p.issueBallot(next), nil
	next.DecreeLimit = max(max(next.LastSeal().Position.Decree, next.LostThrough)+model.MinDecreeLead, p.inheritedLimit)
	p.inheritedLimit = 0
	next.UnfencedPrimary = nil
	p.proven, p.provenBy, p.Stages.AssembledAt = false, nil, p.Now
	p.proposeRecord(next, &metastate.Event{Kind: metastate.EventOpen, Reason: "the write set holds the sealed position"})
	p.actions.Change.Seal = seal
}

// comparePrimaries orders the candidates for the primary role by their rank, and then as in the record.
func (p *Planner) comparePrimaries(record *model.Record, a, b *model.Copy) int {
	findIndex := func(node model.NodeID) int {
		return slices.IndexFunc(record.Copies, func(holder model.Copy) bool { return holder.Node == node })
	}
	return cmp.Or(p.rankPrimary(record, a)-p.rankPrimary(record, b), findIndex(a.Node)-findIndex(b.Node))
}

// rankPrimary is lower for a better primary. The lone reader comes first, because then no lease has to end.
// Each member that a handoff counts on must rank before the primary that it replaces, or that would be chosen again without end.
func (p *Planner) rankPrimary(record *model.Record, holder *model.Copy) int {
	switch {
	case p.IsCutOff(holder.Node):
		return 5
	case p.IsImpaired(holder.Node):
		return 4
	case p.IsDraining(holder.Node):
		return 3
	case !p.isFitPrimary(record, holder.Node):
		return 2
	case holder.Role == model.RoleReader:
		return 0
	default:
		return 1
	}
}
