package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A rebuild that lacks a node accepts the other disks only until that node contradicts them. It stores what each disk knew,
// so the comparison does not depend on the partitions' records, which proofs and approvals replace. Invariant: each
// partition that had a copy on an exposed image gets a loss report, also if it has served since.

// summarizeDisk returns what the disk of node knows. copies lists those of dump.
func summarizeDisk(node model.NodeID, dump *wire.RecordDump, copies []*heldCopy) metastate.HeardDisk {
	disk := metastate.HeardDisk{
		Generation: dump.Generation, Newest: dump.Newest, Runs: slices.Clone(dump.Runs),
		EarlierRuns: slices.Concat(dump.EarlierRuns, listReplacedRuns(node, dump)), ForgottenThrough: dump.ForgottenThrough,
		Leaderships: dump.Leaderships,
	}
	if dump.Definition != nil {
		disk.FormerDisks, disk.ShortDisks = dump.Definition.Retained.FormerDisks, dump.Definition.Retained.ShortDisks
	}
	for _, held := range copies {
		for _, grant := range held.record.Copies {
			if grant.Node == node {
				disk.Runs = append(disk.Runs, grant.Run)
			} else if grant.Role != model.RoleRetired {
				disk.Peers = append(disk.Peers, grant.Node)
			}
		}
		if !held.isRetired() {
			disk.Copies = append(disk.Copies, held.summarizeCopy())
		}
	}
	slices.Sort(disk.Runs)
	slices.Sort(disk.Peers)
	disk.Runs, disk.Peers = slices.Compact(disk.Runs), slices.Compact(disk.Peers)
	return disk
}

// listReplacedRuns returns the last runs of the other generations of node that the definition in dump lists. The disk has registered
// after them on their branch.
func listReplacedRuns(node model.NodeID, dump *wire.RecordDump) (runs []model.RunID) {
	if dump.Definition == nil {
		return nil
	}
	for _, ended := range dump.Definition.Retained.FormerDisks {
		if ended.Member.Node == node && ended.Member.Generation != dump.Generation && dump.Generation != 0 {
			runs = append(runs, ended.LastRun)
		}
	}
	return runs
}

// isRetired reports whether the copy's own record has retired or removed it. Its node may then have deleted the log.
func (h *heldCopy) isRetired() bool {
	own := h.record.FindCopy(h.node)
	return own == nil || own.Role == model.RoleRetired
}

func (h *heldCopy) summarizeCopy() metastate.HeardCopy {
	heard := metastate.HeardCopy{
		Partition: h.record.Partition, Ballot: max(h.record.Ballot, h.getPrepared().Ballot), Committed: h.settled.Decree,
		IsVerified: h.log != nil && h.log.Tail == model.TailVerified, Last: h.getAcknowledgedEnd(), LastTime: h.getAcknowledgedTime(),
	}
	// The last of runs is the current one. If it holds a role, its log may have grown since the dump.
	own := h.record.FindCopy(h.node)
	mayGrow := len(h.runs) == 0 || own != nil && own.Run == h.runs[len(h.runs)-1]
	if h.log != nil && h.log.Tail != model.TailUnbounded && !mayGrow {
		heard.NextDecree = h.getPrepared().Decree + 1
	}
	return heard
}

// summarizeHeardDisks returns the value of UnheardDisks.HeardDisks. dumps is indexed as in mergeDumps, and copies by partition.
func summarizeHeardDisks(dumps []*wire.RecordDump, copies [][]*heldCopy, unheard []model.NodeID) []metastate.HeardDisk {
	disks, copiesByNode := make([]metastate.HeardDisk, len(dumps)), make([][]*heldCopy, len(dumps))
	for _, held := range slices.Concat(copies...) {
		copiesByNode[held.node] = append(copiesByNode[held.node], held)
	}
	for index, dump := range dumps {
		if node := model.NodeID(index); dump != nil && !slices.Contains(unheard, node) {
			disks[node] = summarizeDisk(node, dump, copiesByNode[node])
		}
	}
	return disks
}

// findExposedImages returns the heard disks that lack a run or a ballot that the copies in dump, from the returned disk
// of node, know them to have had. The evidence holds even if that disk is itself no witness.
func (l *Leader) findExposedImages(node model.NodeID, dump *wire.RecordDump) (images []model.NodeID) {
	unheard, names := &l.state.Unheard, l.getNodeNamesOfDump(dump)
	findDisk := func(recorded model.NodeID) (id model.NodeID, disk metastate.HeardDisk, found bool) {
		if int(recorded) < len(names) {
			id, found = l.nodeIDs[names[recorded]]
		}
		disk = unheard.GetHeardDisk(id)
		return id, disk, found && !disk.IsImage && disk.Newest.Term != 0
	}
	getGeneration := func(recorded model.NodeID) model.Generation {
		_, disk, _ := findDisk(recorded)
		return disk.Generation
	}
	for _, held := range l.listHeldCopies(node, dump, len(l.partitions)) {
		record := held.record
		if record.Revision.Term > l.state.TermOffset {
			continue // The rebuilt service has written it.
		}
		for _, grant := range record.Copies {
			id, disk, found := findDisk(grant.Node)
			lacksRun := grant.Run != 0 && grant.Role != model.RoleRetired && disk.Generation <= grant.Generation && !slices.Contains(disk.Runs, grant.Run)
			// A disk that has seen the record's entry may have forgotten the run since.
			isUnseen := record.Revision.IsAfter(disk.Newest) || unheard.HaltedLog.Contains(disk.Newest) && !unheard.HaltedLog.Contains(record.Revision)
			disk = getDiskForGeneration(disk, model.Member{Node: id, Generation: grant.Generation}, l.cluster)
			isUnseen = isUnseen || mayHaveForkedBeforeRun(disk, grant.Run, record.Revision, runSource{newest: dump.Newest, leaderships: dump.Leaderships}, unheard.HaltedLog.Contains)
			if found && lacksRun && isUnseen {
				images = append(images, id)
			}
		}
		for _, former := range held.listEndedRuns(getGeneration) {
			id, disk, found := findDisk(former.Member.Node)
			source := newRunSource(dump, model.Member{Node: former.Member.Node, Generation: disk.Generation}, unheard.HeardDisks)
			if found && predatesFormerRun(id, disk, former, l.cluster, unheard.HaltedLog.Contains, source) {
				images = append(images, id)
			}
		}
		var withoutBallot []model.NodeID
		isVerified := false
		heardCopies := make(map[model.Member]metastate.HeardCopy)
		for _, required := range held.listMemberCommits() {
			member := required.member
			id, disk, found := findDisk(member.Node)
			index := slices.IndexFunc(disk.Copies, func(heard metastate.HeardCopy) bool { return heard.Partition == record.Partition })
			if !found || index < 0 || disk.Generation != member.Generation {
				continue
			}
			if heardCopies[member] = disk.Copies[index]; disk.Copies[index].Ballot < required.position.Ballot {
				withoutBallot, isVerified = append(withoutBallot, id), isVerified || disk.Copies[index].IsVerified
			}
		}
		if !mayBeOneLyingDisk(withoutBallot, isVerified) {
			images = append(images, withoutBallot...)
		}
		for _, recorded := range held.listShortMembers(func(member model.Member) metastate.HeardCopy { return heardCopies[member] }) {
			id, _, _ := findDisk(recorded)
			images = append(images, id)
		}
	}
	images = append(images, listExposedReplacements(unheard, summarizeDisk(node, dump, l.listHeldCopies(node, dump, len(l.partitions))))...)
	slices.Sort(images)
	return slices.Compact(images)
}

// tickImages gives a loss report to each partition that has relied on an exposed image. It works from the stored state, so a
// new leader continues it.
func (l *Leader) tickImages() {
	for index, disk := range l.state.Unheard.HeardDisks {
		node := model.NodeID(index)
		if l.halted || !disk.IsUnreportedImage() ||
			slices.ContainsFunc(l.listPendingCommands(), func(c *metastate.Command) bool { return slices.Contains(c.ReportedImages, node) }) {
			continue
		}
		isReported := true
		for _, heard := range disk.Copies {
			isReported = l.proposeWithdrawal(node, heard) && isReported
		}
		if isReported {
			l.command.ReportedImages = append(l.command.ReportedImages, node)
		}
	}
}

// stopRelocatedPartitions gives a loss report to each proven partition of which dump, from the returned disk of node, has a
// relocation that the rebuild did not hear. It reports whether they all have one already.
func (l *Leader) stopRelocatedPartitions(node model.NodeID, dump *wire.RecordDump) (isReported bool) {
	if dump.Definition == nil || dump.Definition.Revision.Term > l.state.TermOffset {
		return true
	}
	isReported = true
	for _, relocation := range dump.Definition.Relocations {
		partition := relocation.Partition
		if int(partition) >= len(l.partitions) || metastate.IsSuspended(l.getRecord(partition)) ||
			l.state.Definition.FindRelocation(partition).Compare(relocation) >= 0 {
			continue
		}
		isReported = l.proposeWithdrawal(node, metastate.HeardCopy{Partition: partition}) && isReported
	}
	return isReported
}

// reportWritesAfterApprovals gives a loss report to each partition of which dump, from the returned disk of node, has writes that
// follow an approval. It reports whether they all have one already.
func (l *Leader) reportWritesAfterApprovals(node model.NodeID, dump *wire.RecordDump) (isReported bool) {
	isReported = true
	for _, held := range l.listHeldCopies(node, dump, len(l.partitions)) {
		record := l.getRecord(held.record.Partition)
		if !held.contradictsApproval(record) {
			continue
		}
		found := held.describeContradiction(record)
		if record.HasContradiction(found) {
			continue
		}
		if isReported = false; !l.partitions[record.Partition].proposed {
			next := metastate.NewEpoch(record)
			next.Contradictions = append(slices.Clip(record.Contradictions), *found)
			l.logger.Error("alarm", "text", l.DescribeStop(next))
			l.proposeRecord(next, nil)
		}
	}
	return isReported
}

// proposeWithdrawal proposes the result of withdrawProof, unless a change is in flight. It reports whether none is needed.
func (l *Leader) proposeWithdrawal(node model.NodeID, heard metastate.HeardCopy) (isReported bool) {
	next := l.withdrawProof(node, heard)
	if next != nil && !l.partitions[heard.Partition].proposed {
		l.proposeRecord(next, nil)
	}
	return next == nil
}

// withdrawProof returns the next record of the partition of heard, which is a copy on the image of node. It returns nil
// if a loss report, pending or approved, covers whatever the image may have hidden.
func (l *Leader) withdrawProof(node model.NodeID, heard metastate.HeardCopy) *model.Record {
	record := l.getRecord(heard.Partition)
	// No entry from before the rebuild has a higher ballot or decree.
	last := model.Position{Ballot: model.Ballot((l.state.TermOffset+1)*model.BallotsPerTerm - 1), Decree: heard.Committed + metastate.UnknownDecreeLead}
	// The lead of an approved report starts at a heard decree limit, which may be below the committed point.
	isApproved := record.MayBeApprovedLoss(model.Position{Ballot: last.Ballot, Decree: heard.Committed + metastate.UnknownDecreeLead/2})
	isReport := func(found model.Contradiction) bool { return found.Last.Ballot == last.Ballot }
	switch {
	case metastate.IsSuspended(record) && metastate.IsResumable(record):
		return metastate.ClearWitnesses(metastate.NewEpoch(record))
	case metastate.IsSuspended(record) || isApproved || slices.ContainsFunc(record.Contradictions, isReport):
		return nil
	}
	last.Decree = max(last.Decree, record.LostThrough+metastate.UnknownDecreeLead, getMinDecreeLimit(l.state))
	next := metastate.NewEpoch(record)
	next.Contradictions = append(slices.Clip(record.Contradictions), model.Contradiction{
		Partition: record.Partition, Node: node, First: heard.Committed + 1, Last: last, ToTime: l.getLatestWallTime(),
	})
	return next
}
