package table

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A stored gap hides its whole range in every older layer, and the filter of its table is gone. So the merge that makes
// a gap copies to its output each older record of the range that the filter proves to be current.

// GapKind tells what becomes of the keys of a lost block.
type GapKind uint8

// Gap kinds.
const (
	// GapDamaged makes the keys that the block may have held fail with ErrDamaged.
	GapDamaged GapKind = iota
	// GapDeleted makes those keys absent.
	GapDeleted
	// GapRangeDeleted makes every key of the block's range absent that has no newer record.
	GapRangeDeleted
)

// AddGap makes the merge skip a lost block of an input or, with GapDamaged, of an older file. It reports false if that was
// already so. Only GapDamaged is valid after the first Advance.
func (m *Merge) AddGap(lost model.LostBlock, kind GapKind) bool {
	index, isSkipped := slices.BinarySearchFunc(m.skipped, lost, model.LostBlock.Compare)
	if isSkipped {
		return false
	}
	m.closeIterator()
	m.skipped = slices.Insert(m.skipped, index, lost)
	file := findFile(m.layers, lost.File)
	isInput := file != nil
	if !isInput {
		file = findFile(m.olderLayers, lost.File)
	}
	gap := model.Gap{Lost: lost, Accepted: kind != GapDamaged, Through: file.Through, Filter: m.filters.addBlock(file, lost.Block, m.FilterSegments)}
	// The output already has the current record of each key that the merge has passed.
	gap.Lost.Keys.Start = []byte(max(string(lost.Keys.Start), m.keys.lower))
	switch {
	case kind == GapRangeDeleted:
		gap.Filter = nil
		m.result.gaps = append(m.result.gaps, gap)
	case HoldsOnlyFilter(file, lost.Block):
		if kind == GapDamaged && isInput {
			m.keepDamaged(&gap, m.result.gaps)
		}
	case layer{gap: &gap}.getInterval().isEmpty():
	case !isInput:
		m.olderGaps = append(m.olderGaps, gap)
		m.keepDamaged(&gap, m.result.gaps)
	case kind == GapDamaged:
		m.damagedGaps = append(m.damagedGaps, gap)
	default:
		m.result.gaps = append(m.result.gaps, gap)
	}
	return true
}

// insertDamagedGaps moves damagedGaps to the result. Where two gaps of one file overlap, the one that is not accepted must come first.
func (m *Merge) insertDamagedGaps() {
	slices.Reverse(m.damagedGaps)
	m.result.gaps, m.damagedGaps = slices.Insert(m.result.gaps, 0, m.damagedGaps...), nil
}

// keepDamaged keeps the keys of damaged unreadable where one of gaps would make them absent. The approval of that gap does
// not cover them, and the merge cannot copy them.
func (m *Merge) keepDamaged(damaged *model.Gap, gaps []model.Gap) {
	for index := range gaps {
		gap := &gaps[index]
		keys := layer{gap: gap}.getInterval().intersect(layer{gap: damaged}.getInterval())
		if gap.Accepted && !hidesWholeRange(gap) && !keys.isEmpty() {
			lost := model.LostBlock{
				File: m.GapID, Block: int64(len(m.result.unreadable)), Keys: newKeyRange(keys.lower, keys.upper[:len(keys.upper)-1]),
			}
			m.result.unreadable = append(m.result.unreadable, model.Gap{Lost: lost, Through: gap.Through})
		}
	}
}

// keepOlderGapsDamaged is keepDamaged for the stored gaps below the inputs.
func (m *Merge) keepOlderGapsDamaged() {
	for _, older := range m.olderLayers {
		if older.gap != nil && !older.gap.Accepted {
			m.keepDamaged(older.gap, m.result.gaps)
		}
	}
}

// listLayersBelowGaps returns the parts of the older layers that lie in the range of one of the merge's gaps.
func (m *Merge) listLayersBelowGaps() (layers []layer) {
	var ranges []interval
	for index := range m.result.gaps {
		ranges = append(ranges, layer{gap: &m.result.gaps[index]}.getInterval())
	}
	if m.JoinsGaps {
		ranges = []interval{layer{gap: &model.Gap{Lost: model.LostBlock{Keys: GetFileKeys(&m.result.inputs[0])}}}.getInterval()}
	} else if len(ranges) == 0 {
		return nil
	}
	for _, older := range (Compaction{gaps: m.olderGaps}).insertGaps(m.olderLayers) {
		if older.gap != nil {
			layers = append(layers, older)
			continue
		}
		for _, hidden := range ranges {
			if keys := older.getInterval().intersect(hidden); !keys.isEmpty() {
				layers = append(layers, layer{file: older.file, bounds: &keys})
			}
		}
	}
	return layers
}

// joinGaps applies JoinsGaps to the result. The gap is no block of the input, so no earlier approval covers it.
func (m *Merge) joinGaps() {
	gaps, count := m.result.gaps, 0
	if !m.JoinsGaps || len(gaps) == 0 || gaps[0].Accepted {
		return
	}
	first, last := string(gaps[0].Lost.Keys.Start), ""
	for ; count < len(gaps) && !gaps[count].Accepted; count++ {
		first, last = min(first, string(gaps[count].Lost.Keys.Start)), max(last, string(gaps[count].Lost.Keys.End))
	}
	lost := model.LostBlock{File: m.GapID, Block: int64(len(m.result.unreadable)), Keys: newKeyRange(first, last)}
	m.result.gaps, m.result.unreadable = gaps[count:], append(m.result.unreadable, model.Gap{Lost: lost, Through: gaps[0].Through})
}

// findFile returns the file id of layers, or nil.
func findFile(layers []layer, id model.FileID) *model.TableFile {
	for _, candidate := range layers {
		if candidate.file != nil && candidate.file.ID == id {
			return candidate.file
		}
	}
	return nil
}
