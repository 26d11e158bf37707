package reconstruction

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Invariant: a quorum of each replaced roster confirms the first entry of a forced rebuild. A later proof of a replaced log then
// hears two of those holders, and finds the higher epoch. Only the second roster entry leaves the lowered quorum in force.

// findReplacedQuorumSet returns the model.Roster.Former of forced, or nil if every quorum of its own set suffices. replaced
// holds the fetched states.
func (e *evidence) findReplacedQuorumSet(forced *metastate.State, replaced []*metastate.State) *model.QuorumSet {
	var sets []*model.QuorumSet
	for _, state := range replaced {
		sets = append(sets, state.Roster.ListSets()...)
	}
	// The definition of a disk may be newer than every fetched log, and the cluster file may list nodes that have raised the quorum since.
	sets = append(sets, e.deriveQuorumSet(forced), new(model.NewQuorumSet(forced.Roster.Current.Nodes, forced.Definition.Settings.ConfirmationQuorum)))
	var merged *model.QuorumSet
	for _, set := range sets {
		next := intersectQuorumSets(cmp.Or(merged, &model.QuorumSet{Nodes: set.Nodes}), set)
		next.Nodes = slices.DeleteFunc(next.Nodes, func(node model.RosterNode) bool {
			_, isKnown := forced.Definition.FindNode(node.Name)
			return !isKnown
		})
		// Rosters with too few common nodes have no common quorum. The newest log's then applies.
		if roster := (model.Roster{Current: *next}); roster.IsConfirmedBy(roster.ListNames()) {
			merged = next
		}
	}
	if merged == nil || intersectQuorumSets(&forced.Roster.Current, merged).IsEqual(&forced.Roster.Current) {
		return nil
	}
	return merged
}

// addPossibleRackCap gives the first roster of forced the rack cap that the replaced one may have, if the racks of some nodes are unknown.
// Only the other nodes then count. It refuses the rebuild if those are no quorum.
func addPossibleRackCap(forced *metastate.State) error {
	var known []model.RosterNode
	var unknownNames []string
	for _, node := range forced.Roster.Current.Nodes {
		if id, _ := forced.Definition.FindNode(node.Name); forced.GetNode(id).Address.Name != "" {
			known = append(known, node)
		} else {
			unknownNames = append(unknownNames, node.Name)
		}
	}
	rackCap := model.FindPossibleRackCap(known, len(unknownNames))
	if len(unknownNames) == 0 || rackCap == 0 || forced.Definition.Settings.ConfirmationQuorum != 0 {
		return nil
	}
	capped := &model.QuorumSet{Nodes: known, Quorum: 2 * rackCap, RackCap: rackCap}
	forced.Roster.Former = intersectQuorumSets(capped, cmp.Or(forced.Roster.Former, capped))
	if !forced.Roster.IsConfirmedBy(forced.Roster.ListNames()) {
		return fmt.Errorf("the racks of %s are unknown, so a later proof could omit the writes that follow this rebuild; "+
			"start those nodes, or add them to the members' cluster file and restart the members", strings.Join(unknownNames, ", "))
	}
	return nil
}

// deriveQuorumSet returns the set that a leader gives to the nodes in the disks' definitions, with the settings of forced.
func (e *evidence) deriveQuorumSet(forced *metastate.State) *model.QuorumSet {
	nodes := slices.DeleteFunc(slices.Clone(forced.Roster.Current.Nodes), func(node model.RosterNode) bool {
		return !slices.ContainsFunc(e.disks, func(held *disk) bool {
			_, isKnown := held.Definition.FindNode(node.Name)
			return isKnown
		})
	})
	return new(model.NewQuorumSet(nodes, forced.Definition.Settings.ConfirmationQuorum))
}

// intersectQuorumSets returns a new set whose every quorum is a quorum of a and of b.
func intersectQuorumSets(a, b *model.QuorumSet) *model.QuorumSet {
	result := &model.QuorumSet{Quorum: max(a.Quorum, b.Quorum), RackCap: min(cmp.Or(a.RackCap, b.RackCap), cmp.Or(b.RackCap, a.RackCap))}
	for _, node := range a.Nodes {
		if _, found := b.FindRack(node.Name); found {
			result.Nodes = append(result.Nodes, node)
		}
	}
	return result
}
