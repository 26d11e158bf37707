package engine

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// groupAcceptedGaps returns the accepted gaps of manifest in groups of consecutive layers, or nil if all of its gaps fit in
// maxGapKeySize.
func groupAcceptedGaps(manifest *model.Manifest) (groups [][]model.Gap) {
	size := 0
	for index, gap := range manifest.Gaps {
		if size += gap.Lost.Msgsize(); !gap.Accepted {
			continue
		}
		if index == 0 || !manifest.Gaps[index-1].Accepted || manifest.Gaps[index-1].Depth != gap.Depth {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], gap)
	}
	if size <= maxGapKeySize {
		return nil
	}
	return groups
}

// joinAcceptedGaps replaces each of groups by one gap that spans it, below new tables with every older record that was visible
// in that span. No read changes its result. It tries the halves of a group whose span has lost records. The next new file takes id.
func (b *build) joinAcceptedGaps(groups [][]model.Gap, id model.FileID) {
	// A new table and a gap have as many keys as two gaps.
	if groups = slices.DeleteFunc(groups, func(gaps []model.Gap) bool { return len(gaps) <= 2 }); len(groups) == 0 {
		b.done(nil)
		return
	}
	e, gaps, groups := b.engine, groups[0], groups[1:]
	older, keys := selectLayersFromGap(b.manifest, &gaps[0]), model.JoinGapKeys(gaps)
	if !e.HasSpaceForMerge(older.GetSize()) {
		b.joinAcceptedGaps(groups, id)
		return
	}
	span := model.KeyRange{Start: keys[0].Start, End: keys[len(keys)-1].End}.AddUpperBound()
	e.runMerge(&mergeJob{
		merge: e.Store.NewExtraction(b.partition.id, older, nil, model.KeyRangeSet{span}, b.manifest.Position, id),
		pool:  &e.buildPool, gapPolicy: allowNoGaps,
		done: func(result table.Compaction, err error) {
			switch {
			case err == nil:
				for index := range gaps {
					gaps[index].Lost.Keys = span
				}
				b.manifest = table.FillGap(b.manifest, gaps, result.Output)
			case errors.Is(err, table.ErrDamaged):
				groups = append([][]model.Gap{gaps[:len(gaps)/2], gaps[len(gaps)/2:]}, groups...)
			default:
				b.done(err)
				return
			}
			id.Part += uint32(len(result.Output))
			b.joinAcceptedGaps(groups, id)
		},
	})
}

// selectLayersFromGap returns a manifest with the gap first of manifest, and the files and gaps that are older.
func selectLayersFromGap(manifest *model.Manifest, first *model.Gap) *model.Manifest {
	start := slices.IndexFunc(manifest.Gaps, func(gap model.Gap) bool { return gap.Lost.Compare(first.Lost) == 0 })
	depth := manifest.Gaps[start].Depth
	older := &model.Manifest{Files: manifest.Files[depth:], Gaps: slices.Clone(manifest.Gaps[start:])}
	for index := range older.Gaps {
		older.Gaps[index].Depth -= depth
	}
	return older
}
