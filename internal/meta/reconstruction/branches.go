package reconstruction

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Invariant: a rebuild omits a branch on which a heard node may have acknowledged writes only if Request.Keep names another one,
// or an earlier forced rebuild has omitted it.

// continuesLineage reports whether lineage extends earlier without a forced rebuild, which may have omitted its writes.
func continuesLineage(lineage, earlier *model.Lineage) bool {
	return lineage.Contains(earlier.GetEnd()) && !slices.ContainsFunc(lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool {
		return rebuild.Epoch.IsAfter(earlier.GetEpoch())
	})
}

// checkKeptNode refuses a Request.Keep that identifies no branch.
func (e *evidence) checkKeptNode() error {
	name := e.Request.Keep
	switch kept := e.findDisk(name); {
	case name == "":
		return nil
	case e.isRepetition():
		return fmt.Errorf("--keep %s needs a halted service: the running one has selected its branch, and its nodes have followed that", name)
	case kept == nil || kept.Lineage.IsEmpty():
		return fmt.Errorf("--keep names node %q, which did not answer or has no metadata of cluster version %d", name, model.LineageVersion)
	default:
		return nil
	}
}

// mayKeep reports whether Request.Keep permits lineage.
func (e *evidence) mayKeep(lineage *model.Lineage) bool {
	return e.Request.Keep == "" || continuesLineage(lineage, &e.findDisk(e.Request.Keep).Lineage)
}

// omitUnconfirmedEpochs returns the evidence without the disks that have entries of a higher epoch than the node in Request.Keep,
// or nil if there is none or one knows such an entry to be confirmed. A proof from it equals one for which those nodes are down.
func (e *evidence) omitUnconfirmedEpochs() *evidence {
	kept := e.findDisk(e.Request.Keep)
	if kept == nil {
		return nil
	}
	epoch, rest := kept.Lineage.GetEpoch(), *e
	rest.disks = slices.DeleteFunc(slices.Clone(e.disks), func(held *disk) bool { return held.Disk.GetEntryEpoch().IsAfter(epoch) })
	if len(rest.disks) == len(e.disks) || slices.ContainsFunc(e.disks, func(held *disk) bool {
		return model.GetLaterRevision(held.Disk.Confirmed, held.listing.Confirmed).Epoch.IsAfter(epoch)
	}) {
		return nil
	}
	return &rest
}

// checkBranches refuses the rebuild with result if the operator must select its branch.
func (e *evidence) checkBranches(result *proof) error {
	states := e.listFetchedStates()
	selected := e.selectBranch(states)
	if result.problem == "" {
		selected = branch{lineage: result.state.Lineage, opened: result.state.Lineage}
	}
	// Without a fork, the reports of an earlier forced rebuild cover every other branch. That selects one only if the members have not
	// stayed in service on another. Before the first approval, a repetition keeps their writes.
	isUnapproved := slices.ContainsFunc(states, func(state *metastate.State) bool {
		return state.Applied == selected.lineage.GetEnd() &&
			!slices.ContainsFunc(state.Partitions, func(partition metastate.Partition) bool { return !partition.Record.IsSuspended() })
	})
	// A rebuild that the selected one has not heard may have followed it, and no repetition reads the log of that epoch.
	hasOtherEpoch := slices.ContainsFunc(e.disks, func(held *disk) bool {
		epoch := held.Disk.Confirmed.Epoch
		return !epoch.IsZero() && !slices.ContainsFunc(listLeaderships(&selected.lineage), func(own model.Leadership) bool { return own.Epoch == epoch })
	})
	if selected.fork == nil && !hasOtherEpoch && (isUnapproved || selected.opened.Contains(e.State.Confirmed)) {
		return nil
	}
	return e.checkBranchChoice(selected.lineage)
}

// checkBranchChoice refuses selected if a node has confirmed entries of another branch that Request.Keep permits too.
func (e *evidence) checkBranchChoice(selected model.Lineage) error {
	selected.OpenLastLeadership()
	isRival := func(held *disk) bool {
		return !selected.Contains(held.Disk.Confirmed) && !selected.Contains(held.Lineage.GetEnd()) && e.mayKeep(&held.Lineage)
	}
	if !slices.ContainsFunc(e.disks, isRival) {
		return nil
	}
	followers := slices.DeleteFunc(slices.Clone(e.disks), func(held *disk) bool { return held.Lineage.IsEmpty() || !e.mayKeep(&held.Lineage) })
	slices.SortStableFunc(followers, func(a, b *disk) int { return compareRevisions(b.Lineage.GetEnd(), a.Lineage.GetEnd()) })
	// ends has the lineage of the newest disk of each branch.
	var ends []*model.Lineage
	var branches []api.MetadataBranch
	for _, held := range followers {
		var matches []int
		for index, end := range ends {
			if continuesLineage(end, &held.Lineage) {
				matches = append(matches, index)
			}
		}
		isSelected := selected.Contains(held.Lineage.GetEnd()) && !slices.ContainsFunc(ends, func(end *model.Lineage) bool { return selected.Contains(end.GetEnd()) })
		if len(matches) == 0 && (isSelected || isRival(held)) {
			matches, ends = []int{len(ends)}, append(ends, &held.Lineage)
			branches = append(branches, api.MetadataBranch{End: held.Lineage.GetEnd(), ForcedRebuildCount: len(held.Lineage.ListForcedRebuilds())})
		}
		if len(matches) == 1 { // A disk from before a fork identifies neither side.
			described := &branches[matches[0]]
			described.Nodes, described.CopyCount = append(described.Nodes, held.name), described.CopyCount+len(held.Records)
		}
	}
	return &api.BranchChoiceError{Branches: branches}
}
