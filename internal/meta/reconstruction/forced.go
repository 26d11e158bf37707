package reconstruction

import (
	"cmp"
	"fmt"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// branch is a lineage that a forced rebuild can keep.
type branch struct {
	// lineage ends with the newest revision that was heard. opened also has the unheard entries of its last leadership.
	lineage, opened model.Lineage
	// fork is the earliest at which a disk contradicts it, or nil. It is the zero Revision if no common entry is known.
	fork *model.Revision
}

func (e *evidence) newBranch(lineage model.Lineage) branch {
	result := branch{lineage: lineage, opened: lineage}
	result.opened.OpenLastLeadership()
	for _, held := range e.disks {
		if fork, found := held.findContradiction(&result.opened); found {
			result.addFork(fork)
		}
	}
	return result
}

// addFork makes the reports cover the writes of a branch that leaves b at fork.
func (b *branch) addFork(fork model.Revision) {
	b.fork = new(slices.MinFunc([]model.Revision{fork, b.getReportsFrom()}, compareRevisions))
}

// getReportsFrom returns the revision after which the reports cover the writes of every branch.
func (b *branch) getReportsFrom() model.Revision { return *cmp.Or(b.fork, new(b.lineage.GetEnd())) }

// selectBranch returns the newest lineage, of those that no disk contradicts if there is one. With Request.Keep, it must continue
// the lineage of that node. states are those of the fetched logs.
func (e *evidence) selectBranch(states []*metastate.State) branch {
	var lineages []model.Lineage
	for _, state := range states {
		lineages = append(lineages, state.Lineage)
	}
	for _, held := range e.disks {
		if !held.Lineage.IsEmpty() {
			lineages = append(lineages, held.getLineage())
		}
	}
	lineages = slices.DeleteFunc(lineages, func(lineage model.Lineage) bool { return !e.mayKeep(&lineage) })
	if len(lineages) == 0 {
		// Nothing tells the branches of cluster version 3 apart. The lead covers the terms that no disk has shown.
		lineage := model.NewLineage([]model.Leadership{model.NewUnrecordedLeadership(e.getHighestTerm() + model.UnknownTermLead)})
		return branch{lineage: lineage, opened: lineage, fork: &model.Revision{}}
	}
	slices.SortStableFunc(lineages, func(a, b model.Lineage) int { return compareRevisions(b.GetEnd(), a.GetEnd()) })
	for _, lineage := range slices.CompactFunc(slices.Clone(lineages), func(a, b model.Lineage) bool { return a.GetEnd().HasSameLeadership(b.GetEnd()) }) {
		if candidate := e.newBranch(lineage); candidate.fork == nil {
			return candidate
		}
	}
	return e.newBranch(lineages[0])
}

// newForcedState returns the state in which every partition of kept awaits an approval. base is the newest fetched state of that
// branch, or the empty one. replaced holds the fetched states of every branch, newest first.
func (e *evidence) newForcedState(kept *branch, base *metastate.State, replaced []*metastate.State) (*metastate.State, error) {
	definition := e.mergeDefinitions(&kept.opened, base.Definition)
	if err := e.checkNodeOrder(definition); err != nil {
		return nil, err
	}
	state := &metastate.State{
		Definition: definition, Lineage: kept.lineage, Time: base.Time, Policy: metastate.RebuildPolicy(definition.Retained.Policy),
		Partitions: make([]metastate.Partition, definition.Partitions), ClockJump: base.ClockJump, TrustedTime: base.TrustedTime,
	}
	state.ForcedDefinition = new(*definition)
	e.restoreNodes(state, base)
	sources, placements := e.listRecordSources(definition, base), e.PlacePartitions(state)
	for index := range state.Partitions {
		partition := &state.Partitions[index]
		if index < len(base.Partitions) {
			partition.History, partition.Donations = base.Partitions[index].History, base.Partitions[index].Donations
		}
		source := selectRecord(sources[index], &kept.opened)
		if source == nil {
			source = &model.Record{Partition: model.PartitionID(index), Seals: []model.Seal{{}}}
			for _, node := range placements[index] {
				source.Copies = append(source.Copies, model.Copy{Node: node})
			}
		}
		partition.Record = kept.suspendRecord(source, sources[index])
		if index < len(base.Partitions) {
			partition.InheritDeletions(&base.Partitions[index], partition.Record)
		}
	}
	e.expelReplacedServers(state)
	state.Roster = e.newRoster(state)
	state.Roster.Former = e.findReplacedQuorumSet(state, replaced)
	return state, addPossibleRackCap(state)
}

// mergeDefinitions returns the newest definition on lineage, with every node that is known and the longest periods on any disk.
// logged may be nil.
func (e *evidence) mergeDefinitions(lineage *model.Lineage, logged *model.Definition) *model.Definition {
	definitions := []*model.Definition{logged}
	for _, held := range e.disks {
		definitions = append(definitions, held.Definition)
	}
	if definitions = slices.DeleteFunc(definitions, func(held *model.Definition) bool { return held == nil }); len(definitions) == 0 {
		definitions = append(definitions, cmp.Or(e.State.Definition, e.FileDefinition)) // Disks of format version 1 have none.
	}
	merged := *slices.MaxFunc(definitions, func(a, b *model.Definition) int {
		// The names only grow, whereas a restored service of cluster version 3 can give an old definition a new revision.
		return cmp.Or(compareMembership(lineage, a.Revision, b.Revision), cmp.Compare(len(a.NodeNames), len(b.NodeNames)), compareRevisions(a.Revision, b.Revision))
	})
	merged.Version = max(merged.Version, model.MinClusterVersion)
	var names []string
	for _, held := range definitions {
		merged.FormerLease = max(merged.FormerLease, held.Settings.Lease, held.FormerLease)
		merged.FormerIsolationTimeout = max(merged.FormerIsolationTimeout, held.Settings.IsolationTimeout, held.FormerIsolationTimeout)
		if !hasSameNodeIDs(&merged, held) {
			names = append(names, held.NodeNames...)
		}
	}
	for _, name := range append(names, e.listKnownNames()...) {
		if _, found := merged.FindNode(name); !found && name != "" {
			merged.NodeNames = append(slices.Clip(merged.NodeNames), name)
		}
	}
	return &merged
}

// compareMembership orders a revision outside lineage before one inside.
func compareMembership(lineage *model.Lineage, a, b model.Revision) int {
	switch hasA, hasB := lineage.Contains(a), lineage.Contains(b); {
	case hasA == hasB:
		return 0
	case hasA:
		return 1
	default:
		return -1
	}
}

// hasSameNodeIDs reports whether definition gives each node of other, which may be nil, the same ID. Two branches can give one
// ID to two nodes.
func hasSameNodeIDs(definition, other *model.Definition) bool {
	return other == nil || len(other.NodeNames) <= len(definition.NodeNames) && slices.Equal(other.NodeNames, definition.NodeNames[:len(other.NodeNames)])
}

// checkNodeOrder refuses a definition that the records of disks without one contradict. Format version 1 took the IDs from the
// order of the cluster file.
func (e *evidence) checkNodeOrder(definition *model.Definition) error {
	for _, held := range e.disks {
		node, _ := definition.FindNode(held.name)
		for _, record := range held.ListValidRecords(definition.Partitions) {
			index := slices.IndexFunc(record.Copies, func(holder model.Copy) bool { return held.continuesRun(holder.Run) })
			if held.Definition == nil && index >= 0 && record.Copies[index].Node != node {
				return fmt.Errorf("the records name %s as node %d, and the cluster file as node %d; "+
					"restart the members with the nodes in their original order", held.name, record.Copies[index].Node, node)
			}
		}
	}
	return nil
}

// restoreNodes registers the run of each disk in state. Any other node starts a new generation when it returns.
func (e *evidence) restoreNodes(state, base *metastate.State) {
	for index, name := range state.Definition.NodeNames {
		node := model.NodeID(index)
		stored := state.GetOrCreateNode(node)
		if listed, found := e.File.FindNode(name); found {
			stored.Address, stored.Zone = e.File.Nodes[listed].GetAddress(node), e.File.Nodes[listed].Zone
		}
		if logged := base.GetNode(node); logged.Address.Name == name {
			stored.Address, stored.Zone, stored.DrainingRun, stored.ExpelledRun = logged.Address, logged.Zone, logged.DrainingRun, logged.ExpelledRun
			stored.Address.Run, stored.HighestGeneration = 0, max(logged.Generation, logged.HighestGeneration)
			// The marks of an ended run may still refute a seal. The holders of the last run may have changed since.
			stored.MarkedRuns = slices.DeleteFunc(slices.Clone(logged.MarkedRuns), func(marked model.MarkedRun) bool { return marked.Run == logged.Address.Run })
		}
		stored.Prior = &metastate.PriorEvidence{}
		if held := e.findDisk(name); held != nil && held.Address.Name == name {
			if held.Address.Run != 0 {
				stored.Prior.Generation = held.Generation
			}
			held.addPriorEvidence(stored)
			held.registerRun(stored, node)
		}
		stored.Decommissioned = slices.Contains(state.Definition.Retained.Decommissioned, node)
	}
}

// expelReplacedServers ends each run that may still serve a partition whose new record has no copy on its node.
func (e *evidence) expelReplacedServers(state *metastate.State) {
	for _, held := range e.disks {
		node, _ := state.Definition.FindNode(held.name)
		if slices.ContainsFunc(held.ListValidRecords(len(state.Partitions)), func(record *model.Record) bool {
			server := record.FindServer()
			return server != nil && server.Run == held.Address.Run && state.Partitions[record.Partition].Record.FindCopy(node) == nil
		}) {
			state.Nodes[node].ExpelledRun = held.Address.Run
		}
	}
}

// newRoster returns the roster of every node that is not decommissioned, with a quorum that the reachable nodes can form.
func (e *evidence) newRoster(state *metastate.State) *model.Roster {
	var nodes []model.RosterNode
	reachableCount := 0
	for index, name := range state.Definition.NodeNames {
		if stored := &state.Nodes[index]; name != "" && !stored.Decommissioned {
			if nodes = append(nodes, model.RosterNode{Name: name, Rack: stored.Address.Rack}); e.findDisk(name) != nil {
				reachableCount++
			}
		}
	}
	return &model.Roster{Current: model.NewQuorumSet(nodes, model.QuorumSize(model.GetDefaultQuorum(reachableCount)))}
}
