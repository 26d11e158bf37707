package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// NewEpoch returns a copy of record to change and propose.
func NewEpoch(record *model.Record) *model.Record {
	next := *record
	next.Epoch++
	next.Copies = slices.Clone(record.Copies)
	return &next
}

// RevokeRoles leaves every copy of next without a role.
func RevokeRoles(next *model.Record) {
	next.Verification, next.VerificationFiles = 0, nil
	for index, holder := range next.Copies {
		next.Copies[index] = model.Copy{Node: holder.Node}
	}
}

// SetWriteSet makes next's write set its primary and backups, which have missed no seal.
func SetWriteSet(next *model.Record) {
	next.WriteSet = nil
	for index := range next.Copies {
		if holder := &next.Copies[index]; holder.Role.IsMember() {
			next.WriteSet = append(next.WriteSet, holder.GetMember())
		}
	}
	var missedSeals []model.MissedSeal
	for _, missed := range next.MissedSeals {
		if holder := next.FindCopy(missed.Node); holder != nil && !holder.Role.IsMember() {
			missedSeals = append(missedSeals, missed)
		}
	}
	next.MissedSeals = missedSeals
}

// AssignRole gives role to the registered run of holder's node.
func (s *State) AssignRole(next *model.Record, holder *model.Copy, role model.Role) {
	node := s.GetNode(holder.Node)
	*holder = model.Copy{Node: holder.Node, Role: role, Run: node.Address.Run, Generation: node.Generation, Since: next.Epoch}
}

// HasGeneration reports whether the registered disk of member's node is member.
func (s *State) HasGeneration(member model.Member) bool {
	return s.GetNode(member.Node).Generation == member.Generation
}

// Complete describes in e the change from record to next.
func (e *Event) Complete(record, next *model.Record, wallTime int64) {
	e.Epoch, e.Ballot, e.Time = next.Epoch, next.Ballot, wallTime
	for _, member := range next.WriteSet {
		e.WriteSet = append(e.WriteSet, member.Node)
	}
	for _, member := range record.WriteSet {
		if !slices.Contains(e.WriteSet, member.Node) {
			e.Dropped = append(e.Dropped, member.Node)
		}
	}
	if nextServer := next.FindServer(); nextServer != nil {
		e.Server = nextServer.Node
	}
}

// IsLeaving reports whether holder is to be replaced although it may still work.
func (s *State) IsLeaving(holder *model.Copy) bool {
	return holder.Leaving || s.GetNode(holder.Node).Decommissioned
}
