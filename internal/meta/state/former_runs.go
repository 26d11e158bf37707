package state

import (
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A rebuild tells an image from a current disk by the runs that the records of other nodes name. Invariant: a change
// that ends a grant, a rebuild included, leaves that run or a later one of its node in the record, with the member's last committed entry.

// maxRemovedCopyRunCount bounds the nodes in Record.FormerRuns that have no copy.
const maxRemovedCopyRunCount = 3

// ListFormerRuns returns Record.FormerRuns for next, the successor of record. committed is the known committed point.
func (s *State) ListFormerRuns(record, next *model.Record, committed model.Decree) []model.FormerRun {
	hasGrant := func(node model.NodeID) bool {
		grant := next.FindCopy(node)
		return grant != nil && grant.Run != 0 && grant.Role != model.RoleRetired
	}
	runs := slices.DeleteFunc(slices.Clone(next.FormerRuns), func(former model.FormerRun) bool { return hasGrant(former.Member.Node) })
	position := record.LastSeal().Position
	if committed > max(position.Decree, record.LostThrough) {
		position = model.Position{Ballot: record.Ballot, Decree: committed}
	}
	granted := ListGrantedRuns(record, position)
	for _, holder := range record.Copies {
		switch {
		case hasGrant(holder.Node):
		case s.GetNode(holder.Node).Address.Run == 0:
			runs = s.Unheard.AddKnownRun(runs, holder.Node)
		default:
			stored := s.getStoredRun(holder.Node)
			for _, former := range slices.Concat(runs, granted) {
				if former.Member == stored.Member && former.Ballot != 0 {
					stored.Ballot, stored.Decree = former.Ballot, former.Decree
				}
			}
			runs = slices.DeleteFunc(runs, func(former model.FormerRun) bool { return former.Member.Node == holder.Node })
			runs = append(runs, stored)
		}
	}
	var removed []model.NodeID
	for _, former := range slices.Backward(runs) {
		if node := former.Member.Node; next.FindCopy(node) == nil && !slices.Contains(removed, node) {
			removed = append(removed, node)
		}
	}
	runs = slices.DeleteFunc(runs, func(former model.FormerRun) bool {
		return slices.Index(removed, former.Member.Node) >= maxRemovedCopyRunCount
	})
	if len(runs) == 0 {
		return nil
	}
	return runs
}

// ListGrantedRuns returns the runs that hold a role in record. Those of members name the entry at committed.
func ListGrantedRuns(record *model.Record, committed model.Position) (runs []model.FormerRun) {
	for _, grant := range record.Copies {
		if grant.Run == 0 || grant.Role == model.RoleRetired {
			continue
		}
		granted := model.FormerRun{Member: grant.GetMember(), Run: grant.Run, Registration: record.Revision}
		if grant.Role.IsMember() {
			granted.Ballot, granted.Decree = committed.Ballot, committed.Decree
		}
		runs = append(runs, granted)
	}
	return runs
}

// MergeFormerRuns returns runs with the elements of added that name another run or disk. It does not change runs.
func MergeFormerRuns(runs []model.FormerRun, added ...model.FormerRun) []model.FormerRun {
	for _, former := range added {
		if !slices.ContainsFunc(runs, func(listed model.FormerRun) bool { return listed.Run == former.Run && listed.Member == former.Member }) {
			runs = append(slices.Clip(runs), former)
		}
	}
	return runs
}

// AddKnownRun returns runs with the newest element of KnownRuns for node. A further loss of the metadata would erase KnownRuns.
func (u *UnheardDisks) AddKnownRun(runs []model.FormerRun, node model.NodeID) []model.FormerRun {
	var newest model.FormerRun
	for _, known := range u.KnownRuns {
		if known.Member.Node == node && known.NamedAt.IsAfter(newest.Registration) {
			newest = model.FormerRun{Member: known.Member, Run: known.Run, Registration: known.NamedAt}
		}
	}
	if newest.Run == 0 {
		return runs
	}
	return MergeFormerRuns(runs, newest)
}

// getStoredRun returns the last registered run of node that its disk is known to have stored.
func (s *State) getStoredRun(node model.NodeID) model.FormerRun {
	stored := s.GetNode(node)
	disk := FormerDisk{Generation: stored.Generation, LastRun: stored.Address.Run}
	if stored.HasUnstoredRun() {
		disk = stored.UnchangedDisk
	}
	return model.FormerRun{Member: model.Member{Node: node, Generation: disk.Generation}, Run: disk.LastRun, Registration: s.findRevision(stored.Index)}
}

// FindRegistration returns the entry that registered the run of node, or a later one.
func (s *State) FindRegistration(node model.NodeID) model.Revision {
	return s.findRevision(s.GetNode(node).Index)
}

// findRevision returns the revision of the entry at index, or a later one if its leadership has been compacted.
func (s *State) findRevision(index uint64) model.Revision {
	count := sort.Search(len(s.Leaderships), func(position int) bool { return s.Leaderships[position].Index > index })
	if count == 0 {
		return s.Applied
	}
	revision := s.Leaderships[count-1]
	revision.Index = index
	return revision
}
