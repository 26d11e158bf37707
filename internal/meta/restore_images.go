package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The registrations, which tell a node's current disk from an image of an earlier run (I5), are lost with the metadata.
// A rebuild therefore takes no disk's word for its generation where a record or another disk contradicts it.

// findImages returns the nodes whose disks lack a run or a ballot that they are known to have had. dumps is indexed as in
// mergeDumps, and branches by partition.
func (l *Leader) findImages(definition *model.Definition, dumps []*wire.RecordDump, branches []*branch) map[model.NodeID]bool {
	images, knownRuns := make(map[model.NodeID]bool), make(map[model.NodeID]map[model.RunID]bool)
	mayFollowRestore := l.state.Definition != nil || !haveSameLastLeader(dumps)
	for index, dump := range dumps {
		if dump == nil || len(dump.Runs) == 0 {
			continue
		}
		node := model.NodeID(index)
		knownRuns[node] = collectRuns(node, dump, definition.Partitions)
		// A disk that has seen no lost entry must have the registered run, or an entry since, after which later runs may have replaced it.
		if id, isKnown := l.nodeIDs[definition.NodeNames[node]]; isKnown && l.state.Contains(dump.Newest) && !knownRuns[node][l.getRun(id)] {
			images[node] = dump.Newest.Term <= l.state.TermOffset || dump.Newest.Index < l.state.GetNode(id).Index
		}
		images[node] = images[node] || mayFollowRestore && l.mayReplaceLostDisk(node, dump, definition.Partitions)
	}
	for _, chosen := range branches {
		if chosen == nil {
			continue
		}
		for _, grant := range chosen.head.record.Copies {
			if runs := knownRuns[grant.Node]; runs == nil || runs[grant.Run] || grant.Role == model.RoleRetired ||
				slices.Contains(dumps[grant.Node].EarlierRuns, grant.Run) {
				continue
			}
			// A disk on another branch may have forgotten the run there, unless it has never left the halted log.
			held := findHeldCopy(chosen.copies, grant.Node)
			if held == nil || held.mayPrecede(chosen.head) || chosen.head.isLost && l.state.Contains(dumps[grant.Node].Newest) {
				images[grant.Node] = images[grant.Node] || dumps[grant.Node].Generation <= grant.Generation
			}
		}
		for _, held := range chosen.copies {
			for _, former := range held.record.FormerRuns {
				if node := former.Member.Node; knownRuns[node] != nil && !knownRuns[node][former.Run] {
					disk := summarizeDisk(node, dumps[node], nil)
					images[node] = images[node] || predatesFormerRun(node, disk, former, definition, l.state.Contains)
				}
			}
		}
		for _, node := range chosen.listMembersWithoutBallot() {
			images[node] = true
		}
	}
	return images
}

// predatesFormerRun reports whether disk, of node, has neither the run of former nor an entry since its registration, after
// which later runs may have replaced it. isInHaltedLog is State.Contains of the halted service.
func predatesFormerRun(
	node model.NodeID, disk metastate.HeardDisk, former model.FormerRun, definition *model.Definition, isInHaltedLog func(model.Revision) bool,
) bool {
	endsItsGeneration := disk.Generation != former.Member.Generation && slices.ContainsFunc(definition.Retained.FormerDisks, func(ended model.RetainedDisk) bool {
		return ended.Member == model.Member{Node: node, Generation: disk.Generation} && slices.Contains(disk.Runs, ended.LastRun)
	})
	if disk.Generation > former.Member.Generation || slices.Contains(slices.Concat(disk.Runs, disk.EarlierRuns), former.Run) || endsItsGeneration {
		return false
	}
	if isLost := !isInHaltedLog(former.Registration); isLost == isInHaltedLog(disk.Newest) {
		return isLost // The revisions of two branches have no order.
	}
	return former.Registration.IsAfter(disk.Newest)
}

// haveSameLastLeader reports whether every node was heard, and one leadership wrote the newest entry that each has seen. No
// node then contradicted that leader, so its log had every registration and every entry that a disk knows.
func haveSameLastLeader(dumps []*wire.RecordDump) bool {
	return !slices.ContainsFunc(dumps, func(dump *wire.RecordDump) bool {
		return dump == nil || dump.Newest.Stamp == 0 || dump.Newest.Stamp != dumps[0].Newest.Stamp
	})
}

// mayReplaceLostDisk reports whether dump may be from an empty disk that has registered with a restored service. It then
// knows nothing of the relocations that the node's earlier disk had stored.
func (l *Leader) mayReplaceLostDisk(node model.NodeID, dump *wire.RecordDump, partitionCount int) bool {
	hasEntry := slices.ContainsFunc(dump.Evidence, func(evidence model.Evidence) bool { return evidence.GetPrepared().Decree > 0 })
	isMember := slices.ContainsFunc(listValidRecords(dump, partitionCount), func(record *model.Record) bool {
		return slices.Contains(record.WriteSet, model.Member{Node: node, Generation: dump.Generation})
	})
	mayBeRegisteredSince := l.state.Contains(dump.Newest)
	if l.state.Definition == nil { // Emptied members cannot tell with which service a later generation has registered.
		mayBeRegisteredSince = dump.Generation > 1
	}
	return !hasEntry && !isMember && dump.Address.Run != 0 && mayBeRegisteredSince
}

// collectRuns returns run 0, and the runs of node that its identity or one of its records names.
func collectRuns(node model.NodeID, dump *wire.RecordDump, partitionCount int) map[model.RunID]bool {
	runs := map[model.RunID]bool{0: true}
	for _, run := range dump.Runs {
		runs[run] = true
	}
	for _, record := range listValidRecords(dump, partitionCount) {
		if grant := record.FindCopy(node); grant != nil {
			runs[grant.Run] = true
		}
	}
	return runs
}

// listKnownRuns returns the runs of the nodes in unheard that the halted service has registered, or that a record in copies
// names. The rebuild erases both sources, so it stores the result for the disks that return.
func (l *Leader) listKnownRuns(definition *model.Definition, unheard []model.NodeID, copies [][]*heldCopy) (runs []metastate.KnownRun) {
	indexByRun := make(map[model.RunID]int)
	addRun := func(member model.Member, run model.RunID, bound model.Revision) {
		if index, isListed := indexByRun[run]; isListed {
			runs[index].Term, runs[index].Index = min(runs[index].Term, bound.Term), min(runs[index].Index, bound.Index)
		} else if run != 0 && slices.Contains(unheard, member.Node) {
			indexByRun[run] = len(runs)
			runs = append(runs, metastate.KnownRun{Member: member, Run: run, Term: bound.Term, Index: bound.Index})
		}
	}
	for _, node := range unheard {
		if id, isKnown := l.nodeIDs[definition.NodeNames[node]]; isKnown {
			stored := l.state.GetNode(id)
			bound := model.Revision{Term: l.state.Applied.Term, Index: stored.Index}
			addRun(model.Member{Node: node, Generation: stored.Generation}, stored.Address.Run, bound)
		}
	}
	for _, held := range slices.Concat(copies...) {
		for _, grant := range held.record.Copies {
			addRun(grant.GetMember(), grant.Run, held.record.Revision)
		}
		for _, former := range held.record.FormerRuns {
			addRun(former.Member, former.Run, former.Registration)
		}
	}
	return runs
}

// predatesKnownRun reports whether dump, from a returned disk of node, lacks a known run of its generation, and has seen no
// entry late enough for a later run to have replaced that one.
func (l *Leader) predatesKnownRun(node model.NodeID, dump *wire.RecordDump) bool {
	member, runs := model.Member{Node: node, Generation: dump.Generation}, collectRuns(node, dump, len(l.partitions))
	return slices.ContainsFunc(l.state.Unheard.KnownRuns, func(known metastate.KnownRun) bool {
		hasRun := runs[known.Run] || slices.Contains(dump.EarlierRuns, known.Run)
		return known.Member == member && !hasRun && dump.Newest.Term <= known.Term && dump.Newest.Index < known.Index
	})
}

// listMembersWithoutBallot returns the members of the write set that have neither an entry nor the record of a ballot
// under which the branch has committed. It returns none if the one lying disk of a write set explains that.
func (b *branch) listMembersWithoutBallot() (nodes []model.NodeID) {
	ballot := b.head.getCommittedBallot()
	isVerified := false
	for _, member := range b.head.record.WriteSet {
		held := findHeldCopy(b.copies, member.Node)
		if held == nil || held.log == nil || held.log.Member.Generation != member.Generation || held.log.Tail == model.TailUnbounded {
			continue
		}
		if held.getPrepared().Ballot < ballot && (held.record.Ballot < ballot || !held.mayPrecede(b.head)) {
			nodes, isVerified = append(nodes, member.Node), isVerified || held.log.Tail == model.TailVerified
		}
	}
	if mayBeOneLyingDisk(nodes, isVerified) {
		return nil
	}
	return nodes
}

// mayBeOneLyingDisk takes the members of one write set that lack a ballot, and whether any of their tails is verified.
func mayBeOneLyingDisk(nodes []model.NodeID, isVerified bool) bool {
	return len(nodes) < 2 && !isVerified
}

// getCommittedBallot returns the highest ballot under which the copy knows its branch to have committed.
func (h *heldCopy) getCommittedBallot() model.Ballot {
	return max(h.record.LastSeal().Position.Ballot, h.settled.Ballot)
}

// findDisprovedDisks returns the nodes that were heard, and that the copies of a returned disk show to be images: they were
// members under a grant or a ballot that no heard disk had.
func (l *Leader) findDisprovedDisks(returned map[model.PartitionID]*heldCopy) (images []model.NodeID) {
	for partition, held := range returned {
		if !metastate.IsSuspended(l.getRecord(partition)) {
			continue
		}
		source := metastate.GetSource(l.getRecord(partition))
		for _, member := range held.record.WriteSet {
			grant := held.record.FindCopy(member.Node)
			isLater := source.Ballot < held.getCommittedBallot() || grant != nil && grant.Role.IsMember() && source.Epoch < grant.Since
			if isLater && !slices.Contains(l.state.Unheard.Nodes, member.Node) && !slices.Contains(images, member.Node) {
				images = append(images, member.Node)
			}
		}
	}
	return images
}
