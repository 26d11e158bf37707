package reconstruction

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A forced rebuild removes nothing from a copy before its partition is approved, and the holders keep the earlier log until then.
// A rebuild of the running service can therefore still prove that log, and continue the suspended partitions from its records.

// maxProvenHistorySize bounds a metastate.Change.Proven, so that a holder can receive its entry.
const maxProvenHistorySize = wire.MaxMessageSize / 2

// repetition is the decision of a rebuild that follows a forced one.
type repetition struct {
	*evidence
	// leaderships is the lineage of the running service, with the changes so far.
	leaderships []model.Leadership
	// pending lists the partitions that are suspended in the running service, and at the end of each log in provenStates.
	pending []model.PartitionID
	// provenStates holds the running service's state, and then that before each forced rebuild whose log is proven.
	provenStates []*metastate.State
	// definition is that of the running service, merged with those of the later provenStates.
	definition *model.Definition
	changes    []metastate.Change
	// progress has the saved committed points of the first changes, in their order.
	progress []wire.Progress
}

// listLeaderships returns a new slice of the leaderships of lineage.
func listLeaderships(lineage *model.Lineage) []model.Leadership {
	return append(slices.Clone(lineage.Earlier), lineage.Last)
}

// listUnprovenEnds returns the first leadership of each forced rebuild, newest first, as far as the log before it can be proven.
func listUnprovenEnds(lineage *model.Lineage) (rebuilds []model.Leadership) {
	for _, leadership := range slices.Backward(listLeaderships(lineage)) {
		if leadership.ReportsFrom != nil {
			rebuilds = append(rebuilds, leadership)
		} else if leadership.Kind == model.LeadershipForcedRebuild {
			break
		}
	}
	return rebuilds
}

// decideRepetition proves the suspended partitions. Failing that, Request.Force gives them the newest records that are heard now.
func (e *evidence) decideRepetition() (*Decision, error) {
	r := repetition{evidence: e, leaderships: listLeaderships(&e.State.Lineage), provenStates: []*metastate.State{e.State}, definition: e.State.Definition}
	for _, partition := range e.State.Partitions {
		if partition.Record.IsSuspended() {
			r.pending = append(r.pending, partition.Record.Partition)
		}
	}
	result := proof{problem: api.ProblemUnprovableRebuild}
	for _, rebuild := range listUnprovenEnds(&e.State.Lineage) {
		if result = r.proveLogBefore(rebuild); result.problem != "" || len(r.pending) == 0 {
			break
		}
	}
	if len(r.changes) > 0 {
		result.problem = ""
	} else if result.problem == "" {
		result.problem = api.ProblemUnprovableRebuild
	}
	if e.Request.Force {
		r.replaceSources(result.state)
	}
	decision := &Decision{Command: metastate.Command{Changes: r.changes, Progress: r.progress}, Result: e.describeProof(&result)}
	if len(r.changes) > 0 {
		decision.Command.Lineage = new(model.NewLineage(r.leaderships))
		r.storeDefinition(decision)
	}
	if len(r.changes) > 0 && len(r.leaderships) > e.State.Lineage.GetLength() {
		// A new ballot base is above the ballots of the inserted leaderships.
		decision.Command.Start = &model.LeadershipStart{Kind: model.LeadershipProvenRebuild, HeardBallot: e.getHighestBallot()}
		for _, leadership := range r.leaderships {
			decision.Command.Start.HeardBallot = max(decision.Command.Start.HeardBallot, leadership.LastBallot)
		}
	}
	CountPartitions(&decision.Result, e.State, r.changes)
	return decision, e.checkForce(&decision.Result)
}

// proveLogBefore proves the log that rebuild has continued, and the pending partitions that are not suspended at its end.
func (r *repetition) proveLogBefore(rebuild model.Leadership) proof {
	index := slices.IndexFunc(r.leaderships, func(leadership model.Leadership) bool { return leadership.Epoch == rebuild.Epoch })
	kept := r.leaderships[index-1]
	result := r.proveLog(r.findContinuedEpoch(kept, rebuild), func(held *disk, lineage *model.Lineage) bool {
		revisions := append([]model.Revision{held.Newest, held.Disk.Confirmed, held.listing.Confirmed}, held.listing.EarlierConfirmed...)
		for _, prior := range r.listPriorEvidence(held) {
			revisions = append(revisions, prior.Newest)
		}
		return slices.ContainsFunc(revisions, func(revision model.Revision) bool {
			return !kept.Epoch.IsAfter(revision.Epoch) && rebuild.Epoch.IsAfter(revision.Epoch) && !lineage.Contains(revision)
		})
	})
	if result.state == nil {
		return result
	}
	keptStart := model.Revision{Term: kept.Term, Index: kept.FirstIndex, Stamp: kept.Stamp, Epoch: kept.Epoch}
	if !result.state.Contains(keptStart) || !result.state.Contains(*rebuild.ReportsFrom) || !hasSameNodeIDs(r.State.Definition, result.state.Definition) {
		return proof{problem: api.ProblemUnprovableRebuild, unheard: result.unheard}
	}
	extended := result.state.Lineage
	extended.OpenLastLeadership()
	// continued is the kept leadership, as the log has it, and those that the forced rebuild has missed.
	continued := listLeaderships(&extended)[new(extended.GetPrefix(keptStart)).GetLength()-1:]
	if r.mayInsertLeaderships(continued[1:]) {
		r.leaderships, index = slices.Concat(r.leaderships[:index-1], continued, r.leaderships[index:]), index-1+len(continued)
	} else {
		// The lineage lacks leaderships of the log, so only the reports of the forced rebuild excuse a disk that has followed them.
		result.problem = api.ProblemApprovedRebuild
	}
	if result.problem != "" {
		return result
	}
	lineage, generations, isShort := model.NewLineage(r.leaderships), r.mapGenerations(result.state), r.findShortRuns(result.state)
	r.addProvenDefinition(rebuild, r.provenStates[len(r.provenStates)-1], result.state)
	r.provenStates = append(r.provenStates, result.state)
	sources := r.listRecordSources(r.State.Definition, result.state)
	r.pending = slices.DeleteFunc(r.pending, func(partition model.PartitionID) bool {
		if int(partition) >= len(result.state.Partitions) {
			return true
		}
		current, proven := r.State.Partitions[partition].Record, result.state.Partitions[partition].Record
		hasLaterRecord := slices.ContainsFunc(sources[partition], func(record *model.Record) bool { return record.Ballot > proven.Ballot })
		if next := resumeRecord(current, proven, generations, isShort); next != nil && !hasLaterRecord && lineage.Contains(proven.Revision) {
			r.changes = append(r.changes, metastate.Change{Record: next, Proven: r.getProvenHistory(result.state.Partitions[partition])})
			r.progress = append(r.progress, wire.Progress{Partition: partition, Ballot: next.Ballot, Committed: result.state.Partitions[partition].Committed})
		}
		return !proven.IsSuspended()
	})
	// No report covers the proven partitions, so a disk of another branch must halt the service again.
	for ; len(r.changes) > 0 && index < len(r.leaderships); index++ {
		if leadership := &r.leaderships[index]; leadership.Kind == model.LeadershipForcedRebuild {
			leadership.Kind = model.LeadershipProvenRebuild
		}
	}
	return result
}

// mayInsertLeaderships reports whether the lineage can take missed, which a forced rebuild has not heard. Invariant: each
// partition that is not pending omits all their ballots. Its history then keeps lacking them, and its own ballots are higher.
func (r *repetition) mayInsertLeaderships(missed []model.Leadership) bool {
	if len(r.pending) == len(r.State.Partitions) || len(missed) == 0 {
		return true
	} else if slices.ContainsFunc(missed, func(leadership model.Leadership) bool { return leadership.Kind == model.LeadershipRestore }) {
		return false // It may have changed the key hash, under which the approved partitions have taken writes.
	}
	ballots := new(model.NewLineage(missed)).ListBallotRanges()
	for _, state := range r.provenStates {
		for _, partition := range state.Partitions {
			_, isPending := slices.BinarySearch(r.pending, partition.Record.Partition)
			if !isPending && len(ballots.Subtract(partition.Record.OmittedBallots)) > 0 {
				return false
			}
		}
	}
	return true
}

// listEarlierEpochs returns the epochs below that of the running service that have a snapshot, highest first.
func (e *evidence) listEarlierEpochs() (epochs []model.ServiceEpoch) {
	for _, held := range e.disks {
		for _, snapshot := range held.listing.Snapshots {
			if epoch := snapshot.Revision.Epoch; e.State.Applied.Epoch.IsAfter(epoch) && !slices.Contains(epochs, epoch) {
				epochs = append(epochs, epoch)
			}
		}
	}
	slices.SortFunc(epochs, func(a, b model.ServiceEpoch) int { return b.Compare(a) })
	return epochs
}

// findContinuedEpoch returns the epoch of kept, or that of the last proven rebuild of its log that the forced rebuild has missed.
func (r *repetition) findContinuedEpoch(kept, rebuild model.Leadership) model.ServiceEpoch {
	heard := r.State.Lineage.GetPrefix(*rebuild.ReportsFrom)
	for _, epoch := range r.listEarlierEpochs() {
		states, _ := r.listStates(epoch)
		if rebuild.Epoch.IsAfter(epoch) && epoch.IsAfter(kept.Epoch) && len(states) > 0 && continuesLineage(&states[0].Lineage, &heard) {
			return epoch
		}
	}
	return kept.Epoch
}

// listPriorEvidence returns what the forced rebuilds of provenStates have noted about the node of held.
func (r *repetition) listPriorEvidence(held *disk) (list []*metastate.PriorEvidence) {
	for _, state := range r.provenStates {
		if node, isKnown := state.Definition.FindNode(held.name); isKnown && state.GetNode(node).Prior != nil {
			list = append(list, state.GetNode(node).Prior)
		}
	}
	return list
}

// findShortRuns returns the runs of proven whose logs ended below a remote mark that a disk holds.
func (r *repetition) findShortRuns(proven *metastate.State) map[model.RunID]bool {
	marks, isShort := make(map[model.GrantID]uint64), make(map[model.RunID]bool)
	for _, held := range r.disks {
		for _, mark := range held.Marks {
			marks[mark.Grant] = max(marks[mark.Grant], mark.LSN)
		}
	}
	for index := range proven.Nodes {
		held := r.findDisk(proven.Nodes[index].Address.Name)
		if held == nil {
			continue
		}
		lastRunEnds := make(map[model.RunID]uint64)
		for _, prior := range r.listPriorEvidence(held) {
			for _, start := range prior.Starts {
				lastRunEnds[start.Run] = start.LastRunEnd
			}
		}
		delete(lastRunEnds, 0)
		for _, marked := range proven.Nodes[index].MarkedRuns {
			end := cmp.Or(marked.End, lastRunEnds[held.findNextRun(marked.Run)])
			isShort[marked.Run] = end != 0 && slices.ContainsFunc(marked.Holders, func(holder model.MarkHolder) bool { return marks[holder.Grant] > end })
		}
	}
	return isShort
}

// mapGenerations returns the present generation of each registered disk of proven that has lost nothing since, and has followed no
// other branch.
func (r *repetition) mapGenerations(proven *metastate.State) map[model.Member]model.Generation {
	generations := make(map[model.Member]model.Generation)
	for _, held := range r.disks {
		node, isKnown := proven.Definition.FindNode(held.name)
		former, present := proven.GetNode(node), r.State.GetNode(node)
		wasForeign := slices.ContainsFunc(r.provenStates, func(state *metastate.State) bool {
			revision := state.GetNode(node).ForeignRevision
			return revision != nil && !proven.Contains(*revision)
		})
		if isKnown && held.continuesRun(former.Address.Run) && held.continuesRun(present.Address.Run) && !wasForeign &&
			former.MinLogEnd == 0 { // No service has compared the log with that end.
			generations[model.Member{Node: node, Generation: former.Generation}] = present.Generation
		}
	}
	return generations
}

// resumeRecord returns the successor of the suspended record current that continues proven, or nil if that needs an approval.
// No run holds a role in it, and a disk that generations lacks, or whose run is short, is no witness.
func resumeRecord(current, proven *model.Record, generations map[model.Member]model.Generation, isShort map[model.RunID]bool) *model.Record {
	if proven.IsSuspended() || current.ReportStart != 0 {
		return nil
	}
	next := metastate.NewEpoch(proven)
	next.WriteSet, next.LeaseHolders = nil, current.LeaseHolders
	witnessCount := 0
	for _, member := range proven.WriteSet {
		witness := model.Member{Node: member.Node}
		if grant := proven.FindCopy(member.Node); generations[member] != 0 && (grant == nil || !isShort[grant.Run]) {
			witness.Generation, witnessCount = generations[member], witnessCount+1
		}
		next.WriteSet = append(next.WriteSet, witness)
	}
	if witnessCount < 2 && !proven.Sealed {
		return nil // The running service cannot await the mark holders that could expose a lone witness.
	}
	for index := range next.Copies {
		holder := &next.Copies[index]
		holder.Run, holder.Generation = 0, generations[holder.GetMember()]
	}
	continueRecord(current, next)
	return next
}

// continueRecord makes next, which has a later source than the suspended record current, its successor.
func continueRecord(current, next *model.Record) {
	next.Epoch = max(next.Epoch, current.Epoch+1)
	for _, omitted := range current.OmittedBallots.Subtract(model.BallotRanges{{Last: next.Ballot}}) {
		next.OmittedBallots = next.OmittedBallots.AddRange(omitted)
	}
}

// replaceSources gives each partition that stays suspended the newest record that is heard now. logged may be nil.
func (r *repetition) replaceSources(logged *metastate.State) {
	if logged == nil {
		logged = &metastate.State{}
	}
	kept := branch{opened: model.NewLineage(r.leaderships)}
	sources := r.listRecordSources(r.State.Definition, logged)
	for _, change := range r.changes {
		sources[change.Record.Partition] = nil
	}
	for index, partition := range r.State.Partitions {
		current := partition.Record
		source := selectRecord(append(sources[index], current), &kept.opened)
		if !current.IsSuspended() || source == nil || source.Ballot <= current.Ballot {
			continue
		}
		next := kept.suspendRecord(source, sources[index])
		next.ReportStart = getEarlierStart(next.ReportStart, current.ReportStart)
		continueRecord(current, next)
		r.changes = append(r.changes, metastate.Change{Record: next})
	}
}
