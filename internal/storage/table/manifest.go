package table

import (
	"iter"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// layer is one file or one gap of a manifest. The newest layer that covers a key decides its value.
type layer struct {
	file *model.TableFile
	gap  *model.Gap
	// bounds, if set, limits a merge to these keys of file or gap.
	bounds *interval
}

// iterateLayers yields a manifest's files and gaps, newest first.
func iterateLayers(manifest *model.Manifest) iter.Seq[layer] {
	return func(yield func(layer) bool) {
		fileIndex, gapIndex := 0, 0
		for fileIndex < len(manifest.Files) || gapIndex < len(manifest.Gaps) {
			var next layer
			if gapIndex < len(manifest.Gaps) && (manifest.Gaps[gapIndex].Depth <= fileIndex || fileIndex == len(manifest.Files)) {
				next.gap = &manifest.Gaps[gapIndex]
				gapIndex++
			} else {
				next.file = &manifest.Files[fileIndex]
				fileIndex++
			}
			if !yield(next) {
				return
			}
		}
	}
}

// replaceLayers returns a copy of base with the given layers. It drops accepted gaps
// that have nothing left to hide.
func replaceLayers(base *model.Manifest, layers []layer) *model.Manifest {
	for last := len(layers) - 1; last >= 0 && layers[last].gap != nil && layers[last].gap.Accepted; last-- {
		layers = layers[:last]
	}
	result := new(*base)
	result.Files, result.Gaps = nil, nil
	for _, layer := range layers {
		if layer.file != nil {
			result.Files = append(result.Files, *layer.file)
		} else {
			gap := *layer.gap
			gap.Depth = len(result.Files)
			result.Gaps = append(result.Gaps, gap)
		}
	}
	return result
}

// SortBlocks returns a copy of blocks for LostBlock.IsIn.
func SortBlocks(blocks []model.LostBlock) []model.LostBlock {
	return slices.SortedStableFunc(slices.Values(blocks), model.LostBlock.Compare)
}

// AcceptGaps returns a copy of manifest that lists the accepted blocks, and in which their gaps read as absent.
func AcceptGaps(manifest *model.Manifest, accepted []model.LostBlock) *model.Manifest {
	result := *manifest
	result.Gaps, result.AcceptedBlocks = slices.Clone(manifest.Gaps), addBlocks(manifest.AcceptedBlocks, accepted)
	if len(accepted) > 0 {
		result.ErasedBelow = 0
	}
	accepted = SortBlocks(accepted)
	for index := range result.Gaps {
		gap := &result.Gaps[index]
		gap.Accepted = gap.Accepted || gap.Lost.IsIn(accepted)
	}
	return replaceLayers(&result, slices.Collect(iterateLayers(&result)))
}

// addBlocks returns the sorted union of listed and blocks, without their keys.
func addBlocks(listed, blocks []model.LostBlock) []model.LostBlock {
	listed = slices.Clone(listed)
	for _, block := range blocks {
		listed = append(listed, model.LostBlock{File: block.File, Block: block.Block})
	}
	slices.SortFunc(listed, model.LostBlock.Compare)
	return slices.CompactFunc(listed, func(a, b model.LostBlock) bool { return a.Compare(b) == 0 })
}

// LoseRanges returns a copy of manifest that lists the accepted blocks, and in which the key range of each is a new lost
// block of the file id, above every layer.
func LoseRanges(manifest *model.Manifest, accepted []model.LostBlock, id model.FileID) *model.Manifest {
	var layers []layer
	for index, block := range accepted {
		layers = append(layers, layer{gap: &model.Gap{
			Lost: model.LostBlock{File: id, Block: int64(len(manifest.Gaps) + index), Keys: block.Keys},
		}})
	}
	result := replaceLayers(manifest, slices.AppendSeq(layers, iterateLayers(manifest)))
	result.AcceptedBlocks = addBlocks(manifest.AcceptedBlocks, accepted)
	return result
}

// FillGap returns a copy of manifest in which files, which hold every live key of gaps, replace those. gaps are
// consecutive layers. The result has one accepted gap for each of their joined ranges that overlaps the span of the older layers.
// That gap is the only record of its deletes: a merge of older layers covers their whole span, with a Through before those deletes.
// The keys of remaining are an exception: they stay lost unless files has them.
func FillGap(manifest *model.Manifest, gaps []model.Gap, files []model.TableFile, remaining ...model.Gap) *model.Manifest {
	layers := slices.Collect(iterateLayers(manifest))
	index := findGapLayer(layers, &gaps[0])
	replacement, olderKeys := newFileLayers(files), computeKeySpan(layers[index+len(gaps):])
	for index := range remaining {
		replacement = append(replacement, layer{gap: &remaining[index]})
	}
	for gapIndex, keys := range model.JoinGapKeys(gaps) {
		if filled := gaps[gapIndex]; olderKeys.Overlaps(keys) {
			filled.Accepted = true // It still hides the older values of the keys that were deleted.
			filled.Lost.Keys = keys
			replacement = append(replacement, layer{gap: &filled})
		}
	}
	result := replaceLayers(manifest, slices.Replace(layers, index, index+len(gaps), replacement...))
	result.ErasedBelow = 0
	return result
}

func findGapLayer(layers []layer, gap *model.Gap) int {
	return slices.IndexFunc(layers, func(l layer) bool { return l.gap != nil && l.gap.Lost.Compare(gap.Lost) == 0 })
}

// computeKeySpan returns the keys from the smallest to the largest of layers.
func computeKeySpan(layers []layer) model.KeyRangeSet {
	blocks := make([]model.LostBlock, len(layers))
	for index, l := range layers {
		if l.file != nil {
			blocks[index].Keys = GetFileKeys(l.file)
		} else {
			blocks[index] = l.gap.Lost
		}
	}
	keys := model.JoinBlockKeys(blocks)
	if len(keys) == 0 {
		return nil
	}
	return model.KeyRangeSet{{Start: keys[0].Start, End: keys[len(keys)-1].End}}
}

// TrackDeletes sets ErasedBelow and KeepsDeletes in the copy of a manifest from which a flush starts.
func (s *Store) TrackDeletes(manifest *model.Manifest, keepsDeletes bool) {
	if s.getFormat() >= formatWithHeaders {
		manifest.ErasedBelow, manifest.KeepsDeletes = NewAbsentVersion(manifest).Decree+1, keepsDeletes
	}
}

// HideLostBlocks returns a copy of manifest that reads like the result of AddGap with kind for each of lost. It is not for storing.
func HideLostBlocks(manifest *model.Manifest, lost []model.LostBlock, kind GapKind, segments ...model.FilterSegment) *model.Manifest {
	var hidden Compaction
	layers, filters := slices.Collect(iterateLayers(manifest)), gapFilters{}
	files := newFileLayers(manifest.Files)
	for _, block := range lost {
		if file := findFile(files, block.File); file == nil || kind == GapRangeDeleted {
			hidden.gaps = append(hidden.gaps, model.Gap{Lost: block})
		} else if filter := filters.addBlock(file, block.Block, segments); !HoldsOnlyFilter(file, block.Block) {
			hidden.gaps = append(hidden.gaps, model.Gap{Lost: block, Filter: filter})
		}
	}
	return AcceptGaps(replaceLayers(manifest, hidden.insertGaps(layers)), lost)
}

func newFileLayers(files []model.TableFile) []layer {
	layers := make([]layer, len(files))
	for index := range files {
		layers[index].file = &files[index]
	}
	return layers
}

// Compaction is the result of a merge. The zero Compaction applies to no manifest.
type Compaction struct {
	Output []model.TableFile
	inputs []model.TableFile
	// gaps holds the ranges that could not be read from inputs.
	gaps []model.Gap
	// unreadable holds the parts of accepted gaps in which older records could not be read or proven current.
	unreadable []model.Gap
	// isFlush is set when Output holds log entries, which are newer than every layer.
	isFlush bool
	// full is the full merge of which this is a step, or nil.
	full *FullMerge
	// hasTail is set if that step has ended beyond the oldest run, before the last keys of the newer ones.
	hasTail bool
	// erasedThrough is the highest decree of a delete that Output omits.
	erasedThrough model.Decree
	// hasElements is set if Output has an element of a collection.
	hasElements bool
}

// findInputs returns the range of layers that the compaction replaces.
func (c Compaction) findInputs(layers []layer) (start, end int, ok bool) {
	if !c.isFlush {
		start = slices.IndexFunc(layers, func(l layer) bool {
			return l.file != nil && len(c.inputs) > 0 && *l.file == c.inputs[0]
		})
		if start < 0 {
			return 0, 0, false
		}
	}
	end = start
	for remaining := c.inputs; len(remaining) > 0; end++ {
		if end == len(layers) || layers[end].file != nil && *layers[end].file != remaining[0] {
			return 0, 0, false
		}
		if layers[end].file != nil {
			remaining = remaining[1:]
		}
	}
	return start, end, true
}

// Apply returns manifest with the compaction's inputs replaced by its output. If any input is gone, it
// returns manifest and false.
func (c Compaction) Apply(manifest *model.Manifest) (*model.Manifest, bool) {
	var added []model.TableFile
	c.inputs, added = c.listReplacement()
	layers := slices.Collect(iterateLayers(manifest))
	start, end, ok := c.findInputs(layers)
	if !ok || c.full != nil && !c.full.AppliesTo(manifest) {
		return manifest, false
	}
	replacement := newFileLayers(added)
	for index := range c.unreadable {
		replacement = append(replacement, layer{gap: &c.unreadable[index]})
	}
	for _, input := range c.insertGaps(layers[start:end]) {
		if input.gap != nil {
			stored := *input.gap
			stored.Filter = nil
			replacement = append(replacement, layer{gap: &stored})
		}
	}
	result := replaceLayers(manifest, slices.Replace(layers, start, end, replacement...))
	result.HasElements = result.HasElements || c.hasElements
	if len(c.gaps) > 0 {
		result.ErasedBelow = 0
	} else if result.ErasedBelow != 0 {
		result.ErasedBelow = max(result.ErasedBelow, c.erasedThrough+1)
	}
	return result, true
}

// insertGaps returns layers with each of the compaction's gaps directly above the file that lost it.
func (c Compaction) insertGaps(layers []layer) []layer {
	var result []layer
	for _, input := range layers {
		for index := 0; input.file != nil && index < len(c.gaps); index++ {
			if input.file.ID == c.gaps[index].Lost.File {
				result = append(result, layer{gap: &c.gaps[index]})
			}
		}
		result = append(result, input)
	}
	return result
}
