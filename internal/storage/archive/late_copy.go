package archive

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ReadCheckpointsBeforeDeletion returns the newest checkpoint that lacks the deletion of mask and, if that one needs a block of
// mask, also the newest that needs none. The empty checkpoint counts if the archive starts at decree 0.
func (d *Donor) ReadCheckpointsBeforeDeletion(mask *model.Mask) (checkpoints []*model.Manifest, err error) {
	if d.index, err = d.archive.ReadIndex(d.record.Partition, d.record); err != nil {
		return nil, err
	}
	h := d.index.current.Load()
	for _, stored := range slices.Backward(h.checkpoints) {
		if stored.key.DeletionSequence >= mask.Sequence || stored.key.Position.Decree > mask.Through {
			continue
		}
		manifest, err := h.readCompleteManifest(stored)
		switch {
		case ignoreDamage(err) != nil:
			return nil, err
		case manifest == nil:
		case !needsBlock(manifest, mask.Blocks[0]):
			return append(checkpoints, manifest), nil
		case len(checkpoints) == 0:
			checkpoints = append(checkpoints, manifest)
		}
	}
	if len(h.ranges) > 0 && h.ranges[0].First.Position.Decree == 0 {
		checkpoints = append(checkpoints, &model.Manifest{})
	}
	return checkpoints, nil
}

// ReadMaskedWrites follows ReadCheckpointsBeforeDeletion. It returns the writes to keys after the position start, and whether their
// digests lead to the last write of mask. For a mask without one, that is the decree of its checkpoint.
func (d *Donor) ReadMaskedWrites(mask *model.Mask, keys model.KeyRangeSet, start model.Position) (writes []model.Entry, isReached bool, err error) {
	end, through := start, cmp.Or(mask.LastWrite.Decree, mask.Through)
	for end.Decree < through {
		entries, err := d.index.ReadEntries(end.Decree, through, donorReadSize)
		if len(entries) == 0 {
			return nil, false, err
		}
		for _, entry := range entries {
			if entry.PreviousDecree() != end.Decree || entry.Digest != entry.ComputeDigest(d.record.Partition, end.Digest) {
				return nil, false, nil
			}
			if end = entry.Position(); keys.IsWrittenBy(&entry) {
				entry.Key, entry.Value = slices.Clone(entry.Key), slices.Clone(entry.Value)
				writes = append(writes, entry)
			}
		}
	}
	return writes, end == mask.LastWrite || mask.LastWrite.Decree == 0 && end.Decree == through, nil
}
