package engine

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// SalvageRequest describes a checkpoint with lost blocks, and an older copy of the same history.
type SalvageRequest struct {
	// Target is the checkpoint. Its files are on this node.
	Target *model.Manifest
	// Base and Entries are the older copy: a committed checkpoint and the intact entries after it.
	// Entries must not change.
	Base    *model.Manifest
	Entries []model.Entry
	// Ranges, unless it is nil, lists the only keys of which Entries has every write.
	Ranges []model.Gap
	// ID starts transfer.ReservedSequenceCount sequences that no other request uses.
	ID model.FileID
}

// AddEntry appends a copy of entry, if one of Ranges needs its write or its position.
func (r *SalvageRequest) AddEntry(entry model.Entry) {
	if slices.ContainsFunc(r.Ranges, func(gap model.Gap) bool {
		return gap.Through.Decree == entry.Decree || gap.Lost.Keys.Contains(entry.Key)
	}) {
		entry.Key, entry.Value = slices.Clone(entry.Key), slices.Clone(entry.Value)
		r.Entries = append(r.Entries, entry)
	}
}

func (r *SalvageRequest) hasWritesOf(keys model.KeyRange) bool {
	return r.Ranges == nil ||
		slices.ContainsFunc(r.Ranges, func(gap model.Gap) bool {
			return gap.Lost.Keys.Contains(keys.Start) && gap.Lost.Keys.Contains(keys.End)
		})
}

// findEntries returns the entries that bring Base to through, and whether the older copy is proven to reach it.
// The copy then has the current value of each key that has no record above a file or gap with that Through.
func (r *SalvageRequest) findEntries(through model.Position) (entries []model.Entry, reaches bool) {
	// The older copy would restore keys that have read as absent since an approval.
	if through.Decree == 0 || r.Base.Position.Decree > r.Target.Position.Decree || len(r.Base.ListMissedApprovals(r.Target)) > 0 {
		return nil, false
	}
	if through.Decree < r.Base.Position.Decree || through == r.Base.Position {
		return nil, true
	}
	index := slices.IndexFunc(r.Entries, func(entry model.Entry) bool { return entry.Position() == through })
	return r.Entries[:index+1], index >= 0
}

// ListSalvageInputs returns the files of request.Base that a Salvage reads, or nil if it can replace no lost block.
func (e *Engine) ListSalvageInputs(partition model.PartitionID, request SalvageRequest) *model.Manifest {
	unreadable := slices.DeleteFunc(e.GetLostBlocks(partition, request.Base), func(lost model.LostBlock) bool {
		return lost.IsIn(request.Base.AcceptedBlocks)
	})
	gaps := slices.DeleteFunc(e.ListLostRanges(partition, request.Target), func(gap model.Gap) bool {
		_, reaches := request.findEntries(gap.Through)
		return !reaches || slices.ContainsFunc(unreadable, func(lost model.LostBlock) bool { return lost.Keys.Overlaps(gap.Lost.Keys) })
	})
	if len(gaps) == 0 {
		return nil
	}
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(request.Base.Files), func(file model.TableFile) bool {
		return !slices.ContainsFunc(gaps, func(gap model.Gap) bool { return gap.Lost.Keys.Overlaps(table.GetFileKeys(&file)) })
	})}
}

// Salvage returns a manifest that is equivalent to request.Target, with its files durable, in which new tables
// replace each lost block whose keys the older copy is proven to hold. If there is no such block, it returns
// request.Target itself.
func (e *Engine) Salvage(partition model.PartitionID, request SalvageRequest, done func(*model.Manifest, error)) {
	unpin := e.PinManifest(partition, request.Base)
	b := e.newBuild(partition, BuildRequest{Base: request.Target, ID: request.ID}, func(manifest *model.Manifest, err error) {
		done(manifest, err)
		unpin()
	})
	b.manifest = request.Target
	damaged := slices.DeleteFunc(slices.Clone(request.Target.Files), func(file model.TableFile) bool {
		if e.FindLostFile(partition, &file) == nil || slices.Contains(request.Base.Files, file) {
			return true
		}
		_, reaches := request.findEntries(file.Through)
		return !reaches
	})
	e.RunLater(func() {
		b.rewriteFiles(damaged, func() { b.fillGaps(&request, b.manifest.Gaps, request.ID) })
	})
}

// fillGaps tries each of gaps in turn. The next new file takes id.
func (b *build) fillGaps(request *SalvageRequest, gaps []model.Gap, id model.FileID) {
	e, partition := b.engine, b.partition.id
	if len(gaps) == 0 {
		if len(e.GetLostBlocks(partition, b.manifest)) >= len(e.GetLostBlocks(partition, request.Target)) {
			b.manifest = request.Target // A holder that returns can repair a file, but not a gap.
		}
		b.done(nil)
		return
	}
	gap := &gaps[0]
	entries, reaches := request.findEntries(gap.Through)
	if gap.Accepted || !reaches || !request.hasWritesOf(gap.Lost.Keys) {
		b.fillGaps(request, gaps[1:], id)
		return
	}
	// The files take Target's position. With the gap's, a merge of two of them could span keys that were deleted since.
	e.runMerge(&mergeJob{
		merge: e.Store.NewExtraction(partition, request.Base, entries, gap, request.Target.Position, id),
		pool:  &e.buildPool, gapPolicy: allowNoGaps,
		done: func(result table.Compaction, err error) {
			if err == nil {
				b.manifest = table.FillGap(b.manifest, gap.Lost, result.Output)
			} else if !errors.Is(err, table.ErrDamaged) {
				b.done(err)
				return
			}
			id.Part += uint32(len(result.Output))
			b.fillGaps(request, gaps[1:], id)
		},
	})
}
