package reconstruction

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// proof tells whether a log has every confirmed entry of its epoch.
type proof struct {
	// state ends the selected log. It is nil without a snapshot.
	state *metastate.State
	// problem is empty if the log is proven.
	problem api.RebuildProblem
	// unheard and contradicting are sorted by name.
	unheard       []api.UnheardNode
	contradicting []string
}

// proveLog selects the log of epoch that no disk contradicts, and counts the nodes of its roster that are unheard.
func (e *evidence) proveLog(epoch model.ServiceEpoch, isContradiction func(*disk, *model.Lineage) bool) (result proof) {
	states, _ := e.listStates(epoch)
	if len(states) == 0 {
		return proof{problem: api.ProblemNoSnapshot}
	}
	listContradicting := func(state *metastate.State) (names []string) {
		for _, held := range e.disks {
			if isContradiction(held, &state.Lineage) {
				names = append(names, held.name)
			}
		}
		return names
	}
	candidates := slices.DeleteFunc(slices.Clone(states), func(state *metastate.State) bool { return len(listContradicting(state)) > 0 })
	result.state = append(candidates, states...)[0]
	var names []string
	for _, name := range result.state.Roster.ListNames() {
		node, _ := result.state.Definition.FindNode(name)
		if cause := e.findUnheardCause(name, result.state.GetNode(node)); cause != "" {
			names, result.unheard = append(names, name), append(result.unheard, api.UnheardNode{Name: name, Cause: cause})
		}
	}
	switch {
	case len(candidates) == 0:
		result.problem, result.contradicting = api.ProblemContradiction, listContradicting(result.state)
	case len(candidates) > 1:
		result.problem = api.ProblemSeveralLogs
	case !result.state.Roster.PermitsProof(names):
		result.problem = api.ProblemUnheardNodes
	}
	return result
}

// findUnheardCause returns why the named node may lack an entry that it has stored as registered, or "". A node without a
// registered run has stored none, so any disk of the cluster counts.
func (e *evidence) findUnheardCause(name string, registered *metastate.NodeRecord) api.UnheardCause {
	held := e.findDisk(name)
	switch {
	case slices.Contains(e.Request.Gone, name):
		return api.UnheardGone
	case held == nil:
		return api.UnheardNoAnswer
	case held.isEmpty():
		return api.UnheardEmptyDisk
	case held.failure == timeoutFailure && held.listing.Loss == "":
		return api.UnheardTimeout
	case len(held.Runs) == 0 || cmp.Or(held.listing.Loss, held.failure) != "":
		return api.UnheardDiskFault
	case registered.Address.Run == 0 && held.Generation == 0: // The node has found its log short.
		return api.UnheardOtherDisk
	case registered.Address.Run != 0 && !held.continuesRun(registered.Address.Run) && !held.continuesRun(registered.UnchangedDisk.LastRun):
		return api.UnheardOtherDisk
	default:
		return ""
	}
}

// getUnheardLeasePeriod returns how long the nodes of logged that did not answer may serve reads under an unconfirmed entry, which
// the proven log may lack. One alone needs its lease, whereas two can form a write set.
func (e *evidence) getUnheardLeasePeriod(logged *metastate.State) time.Duration {
	periods, unheardCount := e.mergeDefinitions(&model.Lineage{}, logged.Definition), 0
	for node, name := range logged.Definition.NodeNames {
		if name != "" && !e.hasMachineAnswered(name, logged.GetNode(model.NodeID(node))) && !isRetired(logged, model.NodeID(node)) {
			unheardCount++
		}
	}
	switch unheardCount {
	case 0:
		return 0
	case 1:
		return periods.FormerLease
	default:
		return periods.FormerIsolationTimeout
	}
}

// hasMachineAnswered reports whether the disk of the registered run has answered. Another disk may be in another machine.
func (e *evidence) hasMachineAnswered(name string, registered *metastate.NodeRecord) bool {
	held := e.findDisk(name)
	return held != nil && (held.continuesRun(registered.Address.Run) || e.findUnheardCause(name, registered) == "")
}

// isRetired reports whether node is decommissioned and has no copy, so that no entry after state gives it a role.
func isRetired(state *metastate.State, node model.NodeID) bool {
	return state.GetNode(node).Decommissioned &&
		!slices.ContainsFunc(state.Partitions, func(partition metastate.Partition) bool { return partition.Record.FindCopy(node) != nil })
}

// newProvenState returns a copy of proven, which the caller may change, with the runs that have continued its registered ones.
func (e *evidence) newProvenState(proven *metastate.State) *metastate.State {
	state := proven.Clone()
	state.Definition = new(*proven.Definition)
	for index := range state.Partitions {
		state.Partitions[index].Record = new(*state.Partitions[index].Record)
	}
	for _, held := range e.disks {
		node, isKnown := state.Definition.FindNode(held.name)
		stored := state.GetNode(node)
		if isKnown {
			held.addPriorEvidence(stored)
		}
		// A node that restarts twice without a service has stored a run whose registration nothing will complete.
		index := slices.Index(held.Runs, stored.Address.Run)
		if isKnown && index >= 0 && slices.Contains(held.Runs[index+1:], held.Address.Run) && held.Generation == stored.Generation {
			stored.RecordRunEnd(&wire.Register{LastRun: held.StoredLastRun, LastRunEnd: held.StoredLastRunEnd})
			held.registerRun(stored, node)
		}
	}
	return state
}

// registerRun makes stored, the record of node, name the run that the disk's next registration or heartbeat continues.
func (d *disk) registerRun(stored *metastate.NodeRecord, node model.NodeID) {
	stored.Address, stored.Generation, stored.Software, stored.UnchangedDisk = d.Address, d.Generation, d.Software, metastate.FormerDisk{}
	stored.Address.Node = node
	if d.UnchangedRun != 0 {
		stored.UnchangedDisk = metastate.FormerDisk{Generation: d.Generation, LastRun: d.UnchangedRun, MinEnd: d.UnchangedRunEnd}
	}
}
