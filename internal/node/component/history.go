package component

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListAddedFiles returns the tables of manifest that base lacks.
func ListAddedFiles(base, manifest *model.Manifest) *model.Manifest {
	return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(manifest.Files), func(file model.TableFile) bool {
		return slices.Contains(base.Files, file)
	})}
}

// IsChained reports whether the digest of entry proves it to follow previous.
func IsChained(partition model.PartitionID, previous model.Position, entry *model.Entry) bool {
	return entry.PreviousDecree() == previous.Decree && entry.Digest == entry.ComputeDigest(partition, previous.Digest)
}

// HasUnknownKeys reports whether block lacks its key range.
func HasUnknownKeys(block model.LostBlock) bool { return len(block.Keys.End) == 0 }

// HasWrite reports whether entries has a set or a delete.
func HasWrite(entries []model.Entry) bool {
	return slices.ContainsFunc(entries, func(entry model.Entry) bool { return entry.IsWrite() })
}

// HasFurtherBlocks reports whether blocks has one that known, which is sorted, lacks. A block within the keys of another
// of its file does not count: copies differ in which blocks they find below a lost index or digest page.
func HasFurtherBlocks(blocks, known []model.LostBlock) bool {
	return slices.ContainsFunc(blocks, func(block model.LostBlock) bool {
		return !block.IsIn(known) && (HasUnknownKeys(block) || !slices.ContainsFunc(known, func(other model.LostBlock) bool {
			return other.File == block.File && other.Keys.Contains(block.Keys.Start) && other.Keys.Contains(block.Keys.End)
		}))
	})
}
