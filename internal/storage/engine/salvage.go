package engine

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// SalvageRequest describes a checkpoint with lost blocks, and an older copy of the same history.
type SalvageRequest struct {
	// Target is the checkpoint. Its files are on this node.
	Target *model.Manifest
	// Base and Entries are the older copy: a checkpoint, which may be of another history, and the entries after it.
	// Entries must not change.
	Base    *model.Manifest
	Entries []model.Entry
	// End is the position that the entries reach, including those that Entries omits.
	End model.Position
	// Damaged holds, without their values, the entries among Entries that the older copy cannot read.
	Damaged []model.Entry
	// Absent lists the files of Base that its donor lacks.
	Absent []model.TableFile
	// Ranges, unless it is nil, lists the only keys of which Entries has every write.
	Ranges []model.Gap
	// ID starts transfer.ReservedSequenceCount sequences that no other request uses.
	ID model.FileID
	// Unrepairable is the result of RepairBeforeSalvage, or nil. These blocks become gaps without another request to a holder.
	Unrepairable []model.LostBlock

	// keys and decrees hold the keys of Ranges, and the decrees of their Through.
	keys    model.KeyRangeSet
	decrees map[model.Decree]bool
}

// indexRanges sets keys and decrees. Ranges must not change afterwards.
func (r *SalvageRequest) indexRanges() {
	if r.decrees == nil {
		r.keys, r.decrees = model.JoinGapKeys(r.Ranges), map[model.Decree]bool{}
		for index := range r.Ranges {
			r.decrees[r.Ranges[index].Through.Decree] = true
		}
	}
}

// AddEntry appends a copy of entry, if one of Ranges needs its write or its position.
func (r *SalvageRequest) AddEntry(entry model.Entry) {
	r.End = entry.Position()
	if r.indexRanges(); r.decrees[entry.Decree] || r.keys.IsWrittenBy(&entry) {
		entry.Key, entry.Value = slices.Clone(entry.Key), slices.Clone(entry.Value)
		r.Entries = append(r.Entries, entry)
	}
}

func (r *SalvageRequest) hasWritesOf(keys model.KeyRange) bool {
	r.indexRanges()
	return r.Ranges == nil || r.keys.ContainsRange(keys)
}

// AddDamagedEntry is AddEntry for an entry that has lost its value. Its keys are not salvaged.
func (r *SalvageRequest) AddDamagedEntry(entry model.Entry) {
	entry.Key, entry.Value = slices.Clone(entry.Key), nil
	r.Damaged = append(r.Damaged, entry)
	r.AddEntry(model.Entry{Ballot: entry.Ballot, Decree: entry.Decree, Digest: entry.Digest, Kind: model.EntryLost})
}

// findEntries returns the entries that bring Base to through, and whether the older copy is proven to reach it.
// The copy then has the current value of each key that has no record above a file or gap with that Through.
func (r *SalvageRequest) findEntries(through model.Position) (entries []model.Entry, reaches bool) {
	// The older copy would restore keys that have read as absent since an approval.
	if through.Decree == 0 || r.Base.Position.Decree > r.Target.Position.Decree || len(r.Base.ListMissedApprovals(r.Target)) > 0 {
		return nil, false
	}
	if through.Decree <= r.Base.Position.Decree {
		return nil, through.Decree <= r.findSharedDecree()
	}
	index := slices.IndexFunc(r.Entries, func(entry model.Entry) bool { return entry.Position() == through })
	return r.Entries[:index+1], index >= 0
}

// findSharedDecree returns the last decree at which the older copy and Target name the same position. Its digest proves their
// histories equal that far. Nothing else does: after a fork or a contradiction, other writes have the same ballots and decrees.
func (r *SalvageRequest) findSharedDecree() (shared model.Decree) {
	known := listPositions(r.Target)
	if known[r.End] {
		shared = r.End.Decree
	}
	for position := range listPositions(r.Base) {
		if known[position] {
			shared = max(shared, position.Decree)
		}
	}
	return shared
}

// FindProvingDecree returns the decree that entries must reach to prove a Base beyond through, or 0 if they need or can prove nothing.
func (r *SalvageRequest) FindProvingDecree(through model.Decree) (proving model.Decree) {
	if r.Base.Position.Decree <= through || r.findSharedDecree() >= through {
		return 0
	}
	for position := range listPositions(r.Target) {
		if position.Decree > r.Base.Position.Decree && (proving == 0 || position.Decree < proving) {
			proving = position.Decree
		}
	}
	return proving
}

// listPositions returns the positions of its history that manifest names.
func listPositions(manifest *model.Manifest) map[model.Position]bool {
	positions := map[model.Position]bool{manifest.Position: true}
	for index := range manifest.Files {
		positions[manifest.Files[index].Through] = true
	}
	for index := range manifest.Gaps {
		positions[manifest.Gaps[index].Through] = true
	}
	return positions
}

// newGapSelector returns a function that reports whether the older copy of request reaches a gap, and may have one of its keys.
func (e *Engine) newGapSelector(partition model.PartitionID, request *SalvageRequest) func(*model.Gap) bool {
	lost := e.listDonorLosses(partition, request)
	deleted := joinDeletedKeys(lost)
	isReached := map[model.Position]bool{}
	return func(gap *model.Gap) bool {
		if _, isKnown := isReached[gap.Through]; !isKnown {
			_, isReached[gap.Through] = request.findEntries(gap.Through)
		}
		return isReached[gap.Through] && !gap.Lost.IsIn(lost) && !deleted.ContainsRange(gap.Lost.Keys)
	}
}

// ListSalvageInputs returns the files of request.Base that a Salvage reads, or nil if it can replace no lost block.
func (e *Engine) ListSalvageInputs(partition model.PartitionID, request SalvageRequest) *model.Manifest {
	maySupply := e.newGapSelector(partition, &request)
	keys := model.JoinGapKeys(slices.DeleteFunc(e.ListLostRanges(partition, request.Target), func(gap model.Gap) bool { return !maySupply(&gap) }))
	if len(keys) == 0 {
		return nil
	}
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(request.Base.Files), func(file model.TableFile) bool {
		return !keys.Overlaps(table.GetFileKeys(&file)) || slices.Contains(request.Absent, file)
	})}
}

// HasSpaceForSalvage reports whether the disk can take inputs, which ListSalvageInputs has returned, and the tables that the
// Salvage writes. A salvage that filled the disk would take the node out of its write sets.
func (e *Engine) HasSpaceForSalvage(partition model.PartitionID, request SalvageRequest, inputs *model.Manifest) bool {
	// The rewritten files and the new tables have the records of the damaged files between them.
	damaged := &model.Manifest{Files: e.listSalvageableFiles(partition, &request)}
	size := damaged.GetSize()
	if size == 0 { // Only gaps are filled, and their size is unknown.
		size = inputs.GetSize()
		for index := range request.Entries {
			size += int64(request.Entries[index].GetSize())
		}
	}
	return e.HasSpaceForMerge(size + e.CountMissingBytes(partition, inputs))
}

// listSalvageableFiles returns the files of request.Target that a Salvage rewrites.
func (e *Engine) listSalvageableFiles(partition model.PartitionID, request *SalvageRequest) []model.TableFile {
	return slices.DeleteFunc(slices.Clone(request.Target.Files), func(file model.TableFile) bool {
		if e.FindLostFile(partition, &file) == nil || slices.Contains(request.Base.Files, file) {
			return true
		}
		_, reaches := request.findEntries(file.Through)
		return !reaches
	})
}

// RepairBeforeSalvage runs the last repairs that a Salvage of request needs before it makes gaps. They can wait for a slow holder
// and, unlike the Salvage, stay valid if the checkpoint changes. done runs later, and receives the sorted blocks that are still lost.
func (e *Engine) RepairBeforeSalvage(partition model.PartitionID, request SalvageRequest, done func(unrepairable []model.LostBlock)) {
	rewritten, checked := e.listSalvageableFiles(partition, &request), &model.Manifest{}
	runningCount := 1
	finishRepair := func() {
		if runningCount--; runningCount == 0 {
			done(e.GetLocatedBlocks(partition, checked))
		}
	}
	for _, file := range request.Target.Files {
		spans := e.FindLostFile(partition, &file).GetSpans() // A rewrite also reads the files below its gaps.
		if len(spans) == 0 || len(rewritten) == 0 {
			continue
		}
		// The rewrite would find each further bad block separately, and wait for its repair.
		if layout, err := table.NewLayout(&file); err == nil && slices.Contains(rewritten, file) {
			spans = []table.Span{{Count: layout.BlockCount}}
		}
		runningCount++
		unpin := e.PinFiles(partition, file)
		e.VerifyAndRepair(&e.MaintenancePool, partition, file, spans, func(_ transfer.Verification, err error) {
			if transfer.LogRepairFailure(table.GetKey(partition, &file), err); err == nil {
				checked.Files = append(checked.Files, file)
			}
			finishRepair()
			unpin()
		})
	}
	e.RunLater(finishRepair)
}

// Salvage returns a manifest that is equivalent to request.Target, with its files durable, in which new tables
// replace each lost block whose keys the older copy is proven to hold. The keys that the copy has lost too become
// new lost blocks. If it supplies nothing, Salvage returns request.Target itself.
func (e *Engine) Salvage(partition model.PartitionID, request SalvageRequest, done func(*model.Manifest, error)) {
	unpin := e.PinManifest(partition, request.Base)
	b := e.newBuild(partition, BuildRequest{Base: request.Target, ID: request.ID}, func(manifest *model.Manifest, err error) {
		done(manifest, err)
		unpin()
	})
	b.manifest, b.unrepairable = request.Target, request.Unrepairable
	damaged := e.listSalvageableFiles(partition, &request)
	e.RunLater(func() {
		b.rewriteFiles(damaged, func() { b.fillGaps(&request, b.groupGaps(&request), request.ID) })
	})
}

// groupGaps returns the gaps that request may fill. Each group is consecutive layers of one file, and shares its new tables: a
// table for each gap would soon exceed the size of a manifest.
func (b *build) groupGaps(request *SalvageRequest) (groups [][]model.Gap) {
	maySupply := b.engine.newGapSelector(b.partition.id, request)
	var previous *model.Gap
	for index := range b.manifest.Gaps {
		gap := &b.manifest.Gaps[index]
		if gap.Accepted || !maySupply(gap) || !request.hasWritesOf(gap.Lost.Keys) {
			previous = nil
			continue
		}
		if previous == nil || previous.Depth != gap.Depth || previous.Lost.File != gap.Lost.File || previous.Through != gap.Through {
			groups = append(groups, nil)
		}
		previous, groups[len(groups)-1] = gap, append(groups[len(groups)-1], *gap)
	}
	return groups
}

// fillGaps tries each of groups in turn, and the halves of one that it cannot read. The next new file takes id.
func (b *build) fillGaps(request *SalvageRequest, groups [][]model.Gap, id model.FileID) {
	e, partition := b.engine, b.partition.id
	if len(groups) == 0 {
		if b.remainingGapCount == 0 && len(e.GetLostBlocks(partition, b.manifest)) >= len(e.GetLostBlocks(partition, request.Target)) {
			b.manifest = request.Target // A holder that returns can repair a file, but not a gap.
			b.done(nil)
		} else {
			b.joinAcceptedGaps(groupAcceptedGaps(b.manifest), id)
		}
		return
	}
	lost := e.listDonorLosses(partition, request)
	e.ReadLostFilterSegments(partition, request.Base, lost, func(segments []model.FilterSegment, err error) {
		if err != nil {
			b.done(err)
		} else {
			b.fillFirstGroup(request, groups, id, lost, segments)
		}
	})
}

// fillFirstGroup is one step of fillGaps. lost is the result of listDonorLosses, and segments has their readable filter segments.
func (b *build) fillFirstGroup(request *SalvageRequest, groups [][]model.Gap, id model.FileID, lost []model.LostBlock, segments []model.FilterSegment) {
	e, partition := b.engine, b.partition.id
	gaps, groups := groups[0], groups[1:]
	keys := model.JoinGapKeys(gaps)
	entries, _ := request.findEntries(gaps[0].Through)
	readable, limits := request.limitToReadable(lost, segments, gaps[0].Through, entries)
	limits.Remaining = limits.Remaining.Intersect(keys)
	// A gap of which the older copy can read no part keeps its name, and with that its approval, unless it gets a record.
	isUnreadable := func(gap model.Gap) bool { return limits.Remaining.ContainsRange(gap.Lost.Keys) }
	if end := slices.IndexFunc(gaps, func(gap model.Gap) bool { return isUnreadable(gap) != isUnreadable(gaps[0]) }); end > 0 {
		b.fillGaps(request, append([][]model.Gap{gaps[:end], gaps[end:]}, groups...), id)
		return
	}
	// The files take Target's position. With the gap's, a merge of two of them could span keys that were deleted since.
	merge := e.Store.NewExtraction(partition, readable, entries, keys, request.Target.Position, id)
	merge.LimitToSalvage(b.manifest, &gaps[0], limits)
	e.runMerge(&mergeJob{
		merge: merge, pool: &e.buildPool, gapPolicy: allowNoGaps,
		done: func(result table.Compaction, err error) {
			if err == nil {
				if merge.HasLastingRecord() || !isUnreadable(gaps[0]) {
					b.manifest = table.FillGap(b.manifest, gaps, result.Output, b.newRemainingGaps(limits.Remaining, gaps[0].Through)...)
				}
			} else if !errors.Is(err, table.ErrDamaged) {
				b.done(err)
				return
			} else if len(e.listDonorLosses(partition, request)) > len(lost) { // The extraction has found a bad block of Base.
				groups = append([][]model.Gap{gaps}, groups...)
			} else if half := len(gaps) / 2; half > 0 {
				groups = append([][]model.Gap{gaps[:half], gaps[half:]}, groups...)
			}
			id.Part += uint32(len(result.Output))
			b.fillGaps(request, groups, id)
		},
	})
}
