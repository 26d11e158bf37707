package reconstruction

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Input is what the metadata leader contributes to a rebuild.
type Input struct {
	Request api.MetaRebuildRequest
	// State is the members' state. Unless it is halted, the rebuild repeats a forced one.
	State *metastate.State
	// Term is the leader's Raft term, and Random supplies the tie-breaker of the new epoch.
	Term, Random uint64
	// File is the leader's cluster file, and FileDefinition the definition in that.
	File           *config.Cluster
	FileDefinition *model.Definition
	// PlacePartitions returns the nodes of each partition of a new cluster.
	PlacePartitions func(*metastate.State) [][model.ReplicaCount]model.NodeID
}

func (i *Input) isRepetition() bool { return i.State.Rollback == "" }

// Decision is the Raft entry that completes a rebuild.
type Decision struct {
	// Command has Start, and either Rebuild, or Lineage and Changes. Progress[i] belongs to Changes[i].
	Command metastate.Command
	Result  api.MetaRebuild
	// LeasePeriod must pass between the end of the replaced service and the proposal of Command.
	LeasePeriod time.Duration
	// needsArchive is set if the archive's lineages could change the decision.
	needsArchive bool
}

// findUnfetchedLog returns a log whose state decide needs, or nil.
func (e *evidence) findUnfetchedLog() *heldLog {
	epochs := []model.ServiceEpoch{e.getSnapshotEpoch()}
	if e.isRepetition() {
		epochs = e.listEarlierEpochs()
	}
	for _, epoch := range epochs {
		if _, log := e.listStates(epoch); log != nil {
			return log
		}
	}
	_, log := e.listKeptStates()
	return log
}

// decide returns the first entry of epoch, or the entry of a repeated rebuild. findUnfetchedLog must have returned nil.
func (e *evidence) decide(epoch model.ServiceEpoch) (*Decision, error) {
	if err := cmp.Or(e.checkNodes(), e.checkKeptNode()); err != nil {
		return nil, err
	} else if e.isRepetition() {
		return e.decideRepetition()
	}
	result, heard := e.proveNewestLog(), e
	if rest := e.omitUnconfirmedEpochs(); rest != nil && result.problem != "" {
		if kept := rest.proveNewestLog(); kept.problem == "" {
			result, heard = kept, rest
			for index, node := range result.unheard {
				if e.findDisk(node.Name) != nil && rest.findDisk(node.Name) == nil {
					result.unheard[index].Cause = api.UnheardOtherBranch
				}
			}
		}
	}
	decision := &Decision{Result: e.describeProof(&result), needsArchive: result.problem != "" || e.mayOmitForcedRebuild(result.state)}
	if err := cmp.Or(e.checkBranches(&result), e.checkForce(&decision.Result)); err != nil {
		return nil, err
	}
	command := &decision.Command
	command.Start = &model.LeadershipStart{Kind: model.LeadershipProvenRebuild, Epoch: epoch, HeardBallot: e.getHighestBallot()}
	if decision.Result.Proven {
		command.Rebuild, decision.LeasePeriod = heard.newProvenState(result.state), heard.getUnheardLeasePeriod(result.state)
	} else if err := e.forceRebuild(command); err != nil {
		return nil, err
	}
	state := command.Rebuild
	state.TermOffset, state.Leaderships, state.Rollback = max(e.getHighestTerm(), state.Lineage.Last.Term), nil, ""
	state.Time, state.Disputes = max(state.Time, e.State.Time), nil
	for _, held := range e.disks {
		state.Time = max(state.Time, held.ClusterTime)
	}
	CountPartitions(&decision.Result, state, nil)
	return decision, nil
}

// proveNewestLog proves the log of the highest epoch that has a snapshot.
func (e *evidence) proveNewestLog() proof {
	result := e.proveLog(e.getSnapshotEpoch(), func(held *disk, lineage *model.Lineage) bool {
		_, found := held.findContradiction(lineage)
		return found || held.hasAppliedBeyond(lineage) || held.hasUnheldRecord(lineage)
	})
	if result.problem == "" && !e.mayKeep(&result.state.Lineage) {
		result.problem = api.ProblemOtherBranch
	} else if result.problem == "" && e.mayOmitForcedRebuild(result.state) && e.hasArchivedRebuildAfter(result.state.Applied.Epoch) {
		result.problem = api.ProblemArchivedRebuild
	}
	return result
}

// forceRebuild completes command, which has a Start, without a proof.
func (e *evidence) forceRebuild(command *metastate.Command) (err error) {
	// Only a disk has the Origin, without which the rebuilt service would refuse every node that returns.
	if !slices.ContainsFunc(e.disks, func(held *disk) bool { return !held.isEmpty() }) {
		return errors.New("no node that answered has data of this cluster; start the nodes, and check their mounts")
	}
	states := e.listFetchedStates()
	kept := e.selectBranch(states)
	kept = e.addArchivedLineages(kept)
	if command.Start.Kind = model.LeadershipForcedRebuild; kept.getReportsFrom() != (model.Revision{}) {
		command.Start.ReportsFrom = new(kept.getReportsFrom())
	}
	command.Start.HeardBallot = model.GetBallotBaseLimit(max(command.Start.HeardBallot, kept.lineage.Last.BallotBase), forcedLeadershipLead)
	bases := slices.DeleteFunc(slices.Clone(states), func(state *metastate.State) bool { return !kept.opened.Contains(state.Applied) })
	command.Rebuild, err = e.newForcedState(&kept, append(bases, &metastate.State{})[0], states)
	return err
}

// listFetchedStates returns the states of the highest epoch and of that of the node in Request.Keep, newest first.
func (e *evidence) listFetchedStates() []*metastate.State {
	states, _ := e.listStates(e.getSnapshotEpoch())
	keptStates, _ := e.listKeptStates()
	states = slices.Concat(states, keptStates)
	slices.SortStableFunc(states, func(a, b *metastate.State) int { return compareRevisions(b.Applied, a.Applied) })
	return states
}

// listKnownNames returns the nodes that a cluster file or the members' log names, and those that have answered. It may repeat one.
func (e *evidence) listKnownNames() (names []string) {
	if e.State.Definition != nil {
		names = e.State.Definition.NodeNames
	}
	names = slices.Concat(names, e.FileDefinition.NodeNames, e.Request.Listed)
	for _, held := range e.disks {
		names = append(names, held.name)
	}
	return names
}

// listExpectedNames returns the sorted names of the known nodes and of those in the disks' definitions, without the
// decommissioned ones.
func (e *evidence) listExpectedNames() []string {
	definition := e.mergeDefinitions(&model.Lineage{}, nil)
	var names []string
	for node, name := range definition.NodeNames {
		if name != "" && !slices.Contains(definition.Retained.Decommissioned, model.NodeID(node)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// checkNodes refuses an unknown name in Request.Gone.
func (e *evidence) checkNodes() error {
	definition := e.mergeDefinitions(&model.Lineage{}, nil)
	for _, name := range e.Request.Gone {
		if _, found := definition.FindNode(name); !found {
			return fmt.Errorf("the cluster has no node %q; if it had, add the node to the cluster file", name)
		}
	}
	return nil
}

// checkForce refuses result if that has no proof, unless the request is forced.
func (e *evidence) checkForce(result *api.MetaRebuild) error {
	if result.Proven || e.Request.Force {
		return nil
	}
	effect := "every partition then needs an approval"
	if result.Problem == api.ProblemApprovedRebuild {
		effect = "the partitions that await an approval then use only the returned copies whose record is older than those leaders. " +
			"The others go to quarantine at the approval, so run `salvor quarantine replay` afterwards"
	} else if e.isRepetition() {
		effect = "the partitions that await an approval then use the copies that have returned"
	}
	return fmt.Errorf("%w: %s. If no further node can return, repeat the command with --force: %s",
		api.ErrNoProof, strings.Join(result.ExplainProblems(), "; "), effect)
}

func (e *evidence) describeProof(result *proof) api.MetaRebuild {
	described := api.MetaRebuild{Proven: result.problem == "", Problem: result.problem, Causes: result.unheard, Contradicting: result.contradicting}
	if result.state != nil {
		set := &result.state.Roster.Current
		described.MaxUnheardCount, described.RackCap = set.Quorum-model.MinQuorum, set.RackCap
	} else if described.Causes == nil {
		for _, name := range e.listExpectedNames() {
			if cause := e.findUnheardCause(name, &metastate.NodeRecord{}); cause != "" {
				described.Causes = append(described.Causes, api.UnheardNode{Name: name, Cause: cause})
			}
		}
	}
	for _, node := range described.Causes {
		described.Unheard = append(described.Unheard, node.Name)
	}
	return described
}

// CountPartitions sets the partition counts of result to those of state after changes.
func CountPartitions(result *api.MetaRebuild, state *metastate.State, changes []metastate.Change) {
	partitions := slices.Clone(state.Partitions)
	for _, change := range changes {
		partitions[change.Record.Partition].Record = change.Record
	}
	for _, partition := range partitions {
		if partition.Record.IsSuspended() || partition.Record.IsStopped() {
			result.Unproven = append(result.Unproven, partition.Record.Partition)
		}
	}
	result.Complete, result.Incomplete = len(partitions)-len(result.Unproven), len(result.Unproven)
}
