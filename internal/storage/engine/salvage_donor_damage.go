package engine

import (
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// The older copy of a salvage may have damage of its own: lost blocks, absent files, damaged entries, and the ranges of the
// deletions that it has missed. Each costs only its own keys, which stay lost as narrower gaps.

// listDonorLosses returns the sorted blocks of request.Base whose records are lost.
func (e *Engine) listDonorLosses(partition model.PartitionID, request *SalvageRequest) []model.LostBlock {
	return slices.DeleteFunc(e.GetLostBlocks(partition, request.Base), func(lost model.LostBlock) bool {
		return lost.IsIn(request.Base.AcceptedBlocks)
	})
}

// joinDeletedKeys returns the keys of those of lost that stand for a missed deletion. Those have the zero File.
func joinDeletedKeys(lost []model.LostBlock) model.KeyRangeSet {
	return model.JoinBlockKeys(slices.DeleteFunc(slices.Clone(lost), func(block model.LostBlock) bool { return block.File != model.FileID{} }))
}

// limitToReadable returns Base without lost, which listDonorLosses has returned, and the limits of an extraction from that
// manifest and entries, which end at through.
func (r *SalvageRequest) limitToReadable(
	lost []model.LostBlock, segments []model.FilterSegment, through model.Position, entries []model.Entry,
) (*model.Manifest, table.SalvageLimits) {
	var absent, excluded []model.LostBlock
	for _, file := range r.Absent {
		absent = append(absent, model.LostBlock{File: file.ID, Keys: table.GetFileKeys(&file)})
	}
	for _, keys := range slices.Concat(joinDeletedKeys(lost), r.listDamagedKeys(through, entries)) {
		excluded = append(excluded, model.LostBlock{Keys: keys})
	}
	unreadable := slices.DeleteFunc(slices.Clone(lost), func(block model.LostBlock) bool {
		return slices.ContainsFunc(r.Base.Files, func(file model.TableFile) bool {
			return file.ID == block.File && table.HoldsOnlyFilter(&file, block.Block)
		})
	})
	limits := table.SalvageLimits{
		ProvenThrough: math.MaxUint64, // The digests of entries chain from Base to through.
		Excluded:      model.JoinBlockKeys(excluded), Remaining: model.JoinBlockKeys(slices.Concat(unreadable, absent, excluded)),
	}
	if len(entries) == 0 {
		limits.ProvenThrough = r.findSharedDecree()
	}
	return table.HideLostBlocks(table.HideLostBlocks(r.Base, lost, table.GapDeleted, segments...), absent, table.GapRangeDeleted), limits
}

// listDamagedKeys returns the table keys whose last write up to through may be one of Damaged. entries has the intact writes.
func (r *SalvageRequest) listDamagedKeys(through model.Position, entries []model.Entry) (ranges []model.KeyRange) {
	if len(r.Damaged) == 0 {
		return nil
	}
	lastWrites := map[string]model.Decree{}
	for index := range entries {
		for _, operation := range entries[index].Operations() {
			lastWrites[string(operation.Key)] = entries[index].Decree
		}
	}
	for _, damaged := range r.Damaged {
		for key := range damaged.UserKeys() {
			if lastWrites[string(key)] < damaged.Decree && damaged.Decree <= through.Decree {
				ranges = append(ranges, table.NewSingleKeyRange(key))
			}
			if damaged.Kind == model.EntryTransaction && damaged.Decree <= through.Decree {
				ranges = append(ranges, model.GetOwnedRange(key))
			}
		}
	}
	return ranges
}

// newRemainingGaps returns a gap for each range of keys. They are no blocks of a file, so no earlier approval covers them, and a
// copy that still has the wider gap cannot take their deletion for its own.
func (b *build) newRemainingGaps(keys model.KeyRangeSet, through model.Position) (gaps []model.Gap) {
	for _, part := range keys {
		gaps = append(gaps, model.Gap{Lost: model.LostBlock{File: b.request.GetUnusedID(), Block: b.remainingGapCount, Keys: part}, Through: through})
		b.remainingGapCount++
	}
	return gaps
}
