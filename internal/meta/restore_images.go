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
	peers := summarizeHeardDisks(dumps, nil, nil)
	for node := range knownRuns {
		images[node] = images[node] || isReplacementOfOtherBranch(node, peers[node], peers, l.state.Contains)
	}
	getGeneration := func(node model.NodeID) model.Generation {
		if knownRuns[node] == nil {
			return 0
		}
		return dumps[node].Generation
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
			named := held.listEndedRuns(getGeneration)
			if definition.HasVersion(3) && (held.record.Revision != chosen.head.record.Revision || len(chosen.foreign) > 0) {
				named = held.listNamedRuns() // The image may have replaced this grant on another branch.
			}
			for _, former := range named {
				if node := former.Member.Node; knownRuns[node] != nil && (!knownRuns[node][former.Run] || precedesGeneration(dumps[node].Generation, former)) {
					disk := summarizeDisk(node, dumps[node], nil)
					source := newRunSource(dumps[held.node], model.Member{Node: node, Generation: disk.Generation}, peers)
					images[node] = images[node] || predatesFormerRun(node, disk, former, definition, l.state.Contains, source)
				}
			}
		}
		for _, node := range slices.Concat(chosen.listMembersWithoutBallot(), chosen.listMembersWithoutCommit()) {
			images[node] = true
		}
	}
	return images
}

// listEndedRuns returns the former runs of the record, and the granted runs whose nodes claim a later generation.
func (h *heldCopy) listEndedRuns(getGeneration func(model.NodeID) model.Generation) []model.FormerRun {
	replaced := slices.DeleteFunc(metastate.ListGrantedRuns(h.record, model.Position{}), func(granted model.FormerRun) bool {
		return getGeneration(granted.Member.Node) <= granted.Member.Generation
	})
	return metastate.MergeFormerRuns(h.record.FormerRuns, replaced...)
}

// runSource is what the disk that names a run knows.
type runSource struct {
	newest model.Revision
	// hasSeenReplacement is set if another generation has replaced that of the compared disk.
	hasSeenReplacement bool
	// leaderships is that of wire.RecordDump.
	leaderships []model.Revision
	// peers lists the heard disks, of which only Leaderships is used.
	peers []metastate.HeardDisk
}

func newRunSource(dump *wire.RecordDump, compared model.Member, peers []metastate.HeardDisk) runSource {
	return runSource{newest: dump.Newest, leaderships: dump.Leaderships, peers: peers, hasSeenReplacement: hasFormerDisk(dump.Definition, compared)}
}

// listLeadershipsSince returns s.leaderships, and each leadership that a peer has seen after one whose log has the entry at named.
func (s runSource) listLeadershipsSince(named model.Revision) []model.Revision {
	leaderships := slices.Clone(s.leaderships)
	for previousCount := -1; previousCount != len(leaderships); {
		previousCount = len(leaderships)
		for _, peer := range s.peers {
			hasSeenNamed := false
			for _, seen := range peer.Leaderships {
				hasSeenNamed = hasSeenNamed || followsNamedEntry(seen, named, leaderships)
				if hasSeenNamed && !slices.ContainsFunc(leaderships, seen.HasSameLeadership) {
					leaderships = append(leaderships, seen)
				}
			}
		}
	}
	return leaderships
}

// predatesFormerRun reports whether disk, of node, has neither the run of former nor an entry since its registration, after
// which later runs may have replaced it. That holds for any two generations, because an earlier one can resume. isInHaltedLog is
// State.Contains of the halted service.
func predatesFormerRun(
	node model.NodeID, disk metastate.HeardDisk, former model.FormerRun, definition *model.Definition, isInHaltedLog func(model.Revision) bool,
	source runSource,
) bool {
	endsItsGeneration := disk.Generation != former.Member.Generation && slices.ContainsFunc(definition.Retained.FormerDisks, func(ended model.RetainedDisk) bool {
		return ended.Member == model.Member{Node: node, Generation: disk.Generation} && slices.Contains(disk.Runs, ended.LastRun)
	})
	hasRun := slices.Contains(slices.Concat(disk.Runs, disk.EarlierRuns), former.Run) && !precedesGeneration(disk.Generation, former)
	if hasRun || endsItsGeneration {
		return false
	}
	if isLost := !isInHaltedLog(former.Registration); isLost == isInHaltedLog(disk.Newest) {
		return isLost // The revisions of two branches have no order.
	}
	if former.Registration.IsAfter(disk.Newest) {
		return true
	}
	// On one branch, a run of an earlier generation follows the disk only if the disk's generation has ended.
	mayFollowDisk := disk.Generation <= former.Member.Generation || source.hasSeenReplacement
	if !mayFollowDisk {
		return mayHaveGenerationOfOtherBranch(disk, former, source, isInHaltedLog)
	}
	disk = getDiskForGeneration(disk, model.Member{Node: node, Generation: former.Member.Generation}, definition)
	return mayHaveForkedBeforeRun(disk, former.Run, former.Registration, source, isInHaltedLog)
}

// getDiskForGeneration returns disk as mayHaveForkedBeforeRun compares it with a run of named. A disk that has followed that generation
// lists only its last run, so ForgottenThrough does not apply. A common leadership must still show that there is one branch.
func getDiskForGeneration(disk metastate.HeardDisk, named model.Member, definition *model.Definition) metastate.HeardDisk {
	hasFollowed := slices.ContainsFunc(definition.Retained.FormerDisks, func(ended model.RetainedDisk) bool {
		return ended.Member == named && slices.Contains(disk.EarlierRuns, ended.LastRun)
	})
	if hasFollowed && disk.Generation != named.Generation && len(disk.Leaderships) > 0 {
		disk.ForgottenThrough = model.Revision{}
	}
	return disk
}

// mayHaveGenerationOfOtherBranch reports whether a service that lacks former may have given disk its higher generation. A replaced
// disk has no earlier runs or leaderships, so the leaderships of source.peers may connect it to source.
func mayHaveGenerationOfOtherBranch(disk metastate.HeardDisk, former model.FormerRun, source runSource, isInHaltedLog func(model.Revision) bool) bool {
	if len(source.leaderships) == 0 {
		return false // Before cluster version 3, no disk has stored the leaderships that would connect them.
	}
	disk.ForgottenThrough, source.leaderships = model.Revision{}, source.listLeadershipsSince(former.Registration)
	return mayHaveForkedBeforeRun(disk, former.Run, former.Registration, source, isInHaltedLog)
}

// hasFormerDisk reports whether another disk had replaced member when definition was written. definition may be nil.
func hasFormerDisk(definition *model.Definition, member model.Member) bool {
	return definition != nil && slices.ContainsFunc(definition.Retained.FormerDisks, func(disk model.RetainedDisk) bool { return disk.Member == member })
}

// precedesGeneration reports whether a disk claims an earlier generation than that of former. If it has the run of former, a service
// has found it to be an image, and it has not stored that.
func precedesGeneration(claimed model.Generation, former model.FormerRun) bool {
	return claimed != 0 && claimed < former.Member.Generation
}

// mayHaveForkedBeforeRun reports whether disk lacks run, which the entry at named on source names, and may have its later revisions
// from another branch. Emptied members cannot tell the branches apart, so only a common leadership shows that there is one branch.
func mayHaveForkedBeforeRun(
	disk metastate.HeardDisk, run model.RunID, named model.Revision, source runSource, isInHaltedLog func(model.Revision) bool,
) bool {
	isBranchKnown := isInHaltedLog(named) || isInHaltedLog(disk.Newest) || disk.Newest.Stamp == named.Stamp || disk.Newest.Stamp == source.newest.Stamp
	return !isBranchKnown && !slices.Contains(disk.EarlierRuns, run) &&
		(followsForgottenRuns(named, disk.ForgottenThrough) || lacksCommonLeadership(disk, named, source.leaderships))
}

// lacksCommonLeadership reports whether disk has seen no revision for which followsNamedEntry holds. The leadership of such a revision
// has checked the disk against the run that named names. Two disks from before cluster version 3 give no evidence.
func lacksCommonLeadership(disk metastate.HeardDisk, named model.Revision, sourceLeaderships []model.Revision) bool {
	leaderships := disk.Leaderships
	if len(leaderships) == 0 && len(sourceLeaderships) > 0 {
		leaderships = []model.Revision{disk.Newest} // Only the source has seen cluster version 3, so the disk is stale or of another branch.
	}
	return len(leaderships) > 0 && !slices.ContainsFunc(leaderships, func(seen model.Revision) bool {
		return followsNamedEntry(seen, named, sourceLeaderships)
	})
}

// followsNamedEntry reports whether seen is named or a later revision, of the leadership of named or of one in sourceLeaderships.
func followsNamedEntry(seen, named model.Revision, sourceLeaderships []model.Revision) bool {
	return !named.IsAfter(seen) && (seen.HasSameLeadership(named) || slices.ContainsFunc(sourceLeaderships, seen.HasSameLeadership))
}

// followsForgottenRuns reports whether named is after forgottenThrough, which is zero if a disk has no such bound.
func followsForgottenRuns(named, forgottenThrough model.Revision) bool {
	return forgottenThrough.Term != 0 && named.IsAfter(forgottenThrough)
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
	indexByRun := make(map[model.RetainedDisk]int)
	addRun := func(member model.Member, run model.RunID, bound, namedAt model.Revision, source model.NodeID) {
		key := model.RetainedDisk{Member: member, LastRun: run} // A service that finds an image gives its run a new generation.
		if index, isListed := indexByRun[key]; isListed {
			runs[index].Term, runs[index].Index = min(runs[index].Term, bound.Term), min(runs[index].Index, bound.Index)
			if runs[index].NamedAt.IsAfter(namedAt) {
				runs[index].NamedAt, runs[index].Source = namedAt, source
			}
		} else if run != 0 && slices.Contains(unheard, member.Node) {
			indexByRun[key] = len(runs)
			runs = append(runs, metastate.KnownRun{Member: member, Run: run, Term: bound.Term, Index: bound.Index, NamedAt: namedAt, Source: source})
		}
	}
	for _, node := range unheard {
		if id, isKnown := l.nodeIDs[definition.NodeNames[node]]; isKnown {
			stored := l.state.GetNode(id)
			bound := model.Revision{Term: l.state.Applied.Term, Index: stored.Index}
			addRun(model.Member{Node: node, Generation: stored.Generation}, stored.Address.Run, bound, l.state.FindRegistration(id), 0)
		}
	}
	for _, held := range slices.Concat(copies...) {
		for _, grant := range held.record.Copies {
			addRun(grant.GetMember(), grant.Run, held.record.Revision, held.record.Revision, held.node)
		}
		for _, former := range held.record.FormerRuns {
			addRun(former.Member, former.Run, former.Registration, former.Registration, held.node)
		}
	}
	return runs
}

// listReplacedDisks returns a KnownRun without revisions for each former disk of a node in unheard that a definition in dumps lists.
// Elements of dumps may be nil.
func listReplacedDisks(definition *model.Definition, unheard []model.NodeID, dumps ...*wire.RecordDump) (runs []metastate.KnownRun) {
	for _, dump := range dumps {
		if dump == nil || dump.Definition == nil {
			continue
		}
		for _, ended := range dump.Definition.Retained.FormerDisks {
			if int(ended.Member.Node) >= len(dump.Definition.NodeNames) {
				continue
			}
			node, found := definition.FindNode(dump.Definition.NodeNames[ended.Member.Node])
			known := metastate.KnownRun{Member: model.Member{Node: node, Generation: ended.Member.Generation}, Run: ended.LastRun}
			if found && slices.Contains(unheard, node) && !slices.Contains(runs, known) {
				runs = append(runs, known)
			}
		}
	}
	return runs
}

// predatesKnownRun reports whether dump, from a returned disk of node, lacks a known run of any generation, and has seen no
// entry late enough for a later run to have replaced that one, or whether it has its generation from another branch.
func (l *Leader) predatesKnownRun(node model.NodeID, dump *wire.RecordDump) bool {
	member, runs := model.Member{Node: node, Generation: dump.Generation}, collectRuns(node, dump, len(l.partitions))
	disk := summarizeDisk(node, dump, l.listHeldCopies(node, dump, len(l.partitions)))
	if isReplacementOfOtherBranch(node, disk, l.state.Unheard.HeardDisks, l.state.Unheard.HaltedLog.Contains) {
		return true
	}
	isReplaced := slices.ContainsFunc(l.state.Unheard.KnownRuns, func(known metastate.KnownRun) bool { return known.Member == member && known.Term == 0 })
	return slices.ContainsFunc(l.state.Unheard.KnownRuns, func(known metastate.KnownRun) bool {
		former := model.FormerRun{Member: known.Member, Run: known.Run, Registration: known.NamedAt}
		// The rebuilt service may have registered a substitute, which says nothing about the disk that the rebuild lacked.
		isBeforeRebuild := known.NamedAt.Term != 0 && known.NamedAt.Term <= l.state.TermOffset
		source := runSource{
			newest: known.NamedAt, hasSeenReplacement: isReplaced,
			leaderships: l.state.Unheard.GetHeardDisk(known.Source).Leaderships, peers: l.state.Unheard.HeardDisks,
		}
		if known.Member.Node == node && isBeforeRebuild && predatesFormerRun(node, disk, former, l.cluster, l.state.Unheard.HaltedLog.Contains, source) {
			return true
		}
		hasRun := runs[known.Run] || slices.Contains(dump.EarlierRuns, known.Run)
		isUnseen := dump.Newest.Term <= known.Term && dump.Newest.Index < known.Index
		mayBeOtherBranch := !l.state.Unheard.HaltedLog.Contains(known.NamedAt) && dump.Newest.Stamp != known.NamedAt.Stamp
		isUnexcused := followsForgottenRuns(known.NamedAt, dump.ForgottenThrough) ||
			lacksCommonLeadership(disk, known.NamedAt, source.leaderships)
		return known.Member == member && !hasRun && (isUnseen || mayBeOtherBranch && isUnexcused)
	})
}

// listMembersWithoutBallot returns the present and former members that have neither an entry nor the record of a ballot
// under which the branch has committed. It returns none if the one lying disk of a write set explains that.
func (b *branch) listMembersWithoutBallot() (nodes []model.NodeID) {
	isVerified := false
	for _, required := range b.head.listMemberCommits() {
		member, ballot := required.member, required.position.Ballot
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

// memberCommit is an entry that was committed when member was in the write set.
type memberCommit struct {
	member   model.Member
	position model.Position
}

// listMemberCommits returns one element for each member of the write set, and for each former member that the record names.
func (h *heldCopy) listMemberCommits() (commits []memberCommit) {
	for _, member := range h.record.WriteSet {
		commits = append(commits, memberCommit{member, h.getCommittedPosition()})
	}
	for _, former := range h.record.FormerRuns {
		if former.Ballot != 0 && !slices.ContainsFunc(commits, func(listed memberCommit) bool { return listed.member == former.Member }) {
			commits = append(commits, memberCommit{former.Member, model.Position{Ballot: former.Ballot, Decree: former.Decree}})
		}
	}
	return commits
}

// listShortMembers returns the present and former members whose logs end before an entry of their own ballot that the copy knows to be
// committed. It returns none if there is only one, which may have a lying disk, or have been dropped by a record that the copy lacks.
func (h *heldCopy) listShortMembers(findCopy func(model.Member) metastate.HeardCopy) (nodes []model.NodeID) {
	for _, required := range h.listMemberCommits() {
		if heard := findCopy(required.member); heard.Ballot == required.position.Ballot && heard.NextDecree != 0 && heard.NextDecree <= required.position.Decree {
			nodes = append(nodes, required.member.Node)
		}
	}
	if len(nodes) == 1 {
		return nil
	}
	return nodes
}

// listMembersWithoutCommit returns the result of listShortMembers for each copy on the branch.
func (b *branch) listMembersWithoutCommit() (nodes []model.NodeID) {
	findCopy := func(member model.Member) metastate.HeardCopy {
		if held := findHeldCopy(b.copies, member.Node); held.hasNewestRecord(member) && !held.isRetired() && !slices.Contains(b.foreign, held) {
			return held.summarizeCopy()
		}
		return metastate.HeardCopy{}
	}
	for _, held := range b.copies {
		if !slices.Contains(b.foreign, held) {
			nodes = append(nodes, held.listShortMembers(findCopy)...)
		}
	}
	return nodes
}

// listNamedRuns returns a new slice of the granted and the former runs of the record.
func (h *heldCopy) listNamedRuns() []model.FormerRun {
	return metastate.MergeFormerRuns(slices.Clone(h.record.FormerRuns), metastate.ListGrantedRuns(h.record, h.getCommittedPosition())...)
}

// mayBeOneLyingDisk takes the members of one write set that lack a ballot, and whether any of their tails is verified.
func mayBeOneLyingDisk(nodes []model.NodeID, isVerified bool) bool {
	return len(nodes) < 2 && !isVerified
}

// getCommittedBallot returns the highest ballot under which the copy knows its branch to have committed.
func (h *heldCopy) getCommittedBallot() model.Ballot {
	return max(h.record.LastSeal().Position.Ballot, h.settled.Ballot)
}

// getCommittedPosition returns the last entry of getCommittedBallot that the copy knows to be committed.
func (h *heldCopy) getCommittedPosition() model.Position {
	if h.settled.Ballot > h.record.LastSeal().Position.Ballot {
		return h.settled
	} else if !h.record.Sealed {
		return h.record.LastSeal().Position
	}
	return model.Position{Ballot: h.getCommittedBallot()} // A seal may keep entries that only some members had.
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
