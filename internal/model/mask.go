package model

import "slices"

//msgp:vartuple Mask LastWrite

// LastWrite is a position after which no entry through a deletion's checkpoint has written a key that it masks in File, and in no newer file.
type LastWrite struct {
	File     FileID
	Position Position
}

// Mask is the part of a Deletion that concerns one file. A late copy is any copy of the partition from before that deletion.
type Mask struct {
	// Sequence, Through and AppliesByFile are those of the Deletion.
	Sequence      uint64
	Through       Decree
	AppliesByFile bool
	// Blocks lists the deletion's blocks of one file. It is not empty.
	Blocks []LostBlock
	// LastWrite is the position that a late copy must reach. It is zero in a deletion from before MaskVersion.
	LastWrite Position
}

// ListMasks returns one Mask for each file of the deletion.
func (d *Deletion) ListMasks() (masks []Mask) {
	for _, block := range d.Blocks {
		if len(masks) == 0 || masks[len(masks)-1].GetFile() != block.File {
			mask := Mask{Sequence: d.Sequence, Through: d.Through, AppliesByFile: d.AppliesByFile}
			if index := slices.IndexFunc(d.LastWrites, func(last LastWrite) bool { return last.File == block.File }); index >= 0 {
				mask.LastWrite = d.LastWrites[index].Position
			}
			masks = append(masks, mask)
		}
		masks[len(masks)-1].Blocks = append(masks[len(masks)-1].Blocks, block)
	}
	return masks
}

// FindKeySet returns the element of KeySets for file, or nil.
func (d *Deletion) FindKeySet(file FileID) *DeletedKeySet {
	if index := slices.IndexFunc(d.KeySets, func(set DeletedKeySet) bool { return set.File == file }); index >= 0 {
		return &d.KeySets[index]
	}
	return nil
}

// GetFile returns the file of the blocks.
func (m *Mask) GetFile() FileID { return m.Blocks[0].File }

// ListOwnedRanges returns the keys of the blocks, and all other records of each collection that has one of those.
func (m *Mask) ListOwnedRanges() KeyRangeSet {
	var ranges []KeyRange
	for _, block := range m.Blocks {
		keys := block.Keys.AddUpperBound()
		ranges = append(ranges, keys)
		// A collection that crosses a bound is a prefix of it. A bound can lie between a header and its elements, or within ReservedKeyPart.
		for _, bound := range [...][]byte{GetOwner(keys.Start), GetOwner(keys.End)} {
			for size := range len(bound) + 1 {
				if size < len(bound) && bound[size] != ReservedKeyPart[0] {
					continue
				}
				if owner := bound[:size:size]; keys.Contains(owner) || keys.Overlaps(GetOwnedRange(owner)) {
					ranges = append(ranges, KeyRange{Start: owner, End: append(owner, 0)}, GetOwnedRange(owner))
				}
			}
		}
	}
	return joinKeyRanges(ranges)
}
