package state

import (
	"slices"
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A rebuild tells an image from a current disk by the runs that the records of other nodes name. Invariant: a change
// that ends a grant leaves that run, or a later one of its node, in the record.

// maxRemovedCopyRunCount bounds the elements of Record.FormerRuns whose nodes have no copy.
const maxRemovedCopyRunCount = 3

// ListFormerRuns returns Record.FormerRuns for next, the successor of record.
func (s *State) ListFormerRuns(record, next *model.Record) []model.FormerRun {
	hasGrant := func(node model.NodeID) bool {
		grant := next.FindCopy(node)
		return grant != nil && grant.Run != 0 && grant.Role != model.RoleRetired
	}
	runs := slices.DeleteFunc(slices.Clone(next.FormerRuns), func(former model.FormerRun) bool { return hasGrant(former.Member.Node) })
	for _, holder := range record.Copies {
		if !hasGrant(holder.Node) && s.GetNode(holder.Node).Address.Run != 0 {
			runs = slices.DeleteFunc(runs, func(former model.FormerRun) bool { return former.Member.Node == holder.Node })
			runs = append(runs, s.getStoredRun(holder.Node))
		}
	}
	removedCount := 0
	for index := len(runs) - 1; index >= 0; index-- {
		if next.FindCopy(runs[index].Member.Node) != nil {
			continue
		}
		if removedCount++; removedCount > maxRemovedCopyRunCount {
			runs = slices.Delete(runs, index, index+1)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	return runs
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
